# A deleted topic's settings were not carried over

The independent tester of earlier leads found it. Between two revivals of the catalog, a topic got a longer retention and was then deleted. It came back with the old retention, and its records expired.

**Cause.** `Catalog::carry_over` repeated the deletions first, and then the settings of the topics that were still live.

**Fix.** A deleted topic gets its settings before its deletion is repeated. That takes only commands which every version knows.
`carry_over` now also names every command, so a new one does not compile until somebody has decided about it.

**Test.** `a_topic_that_was_altered_and_then_deleted_is_carried_over_with_its_new_settings`.
