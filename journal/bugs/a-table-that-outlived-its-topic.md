# Kafka Streams kept the state of a deleted topic

**Found by** the independent tester of applications.

**How it showed.** After Streams' reset tool, counts were twice too high. A global table kept the keys of a topic that had been deleted and created again.

**Cause.** Streams learns that a store is of another topic only from OFFSET_OUT_OF_RANGE. A recreated topic begins at the old one's end, and a fetch below that is served.

**Fix.** The old offsets are a hole, so [the rule for disasters](a-state-store-that-outlived-its-changelog.md) applies, and it now covers the consumer of global tables too.
A store that was caught up stands at the old end, just like a new reader at the start. So from cluster version 8 a compacted topic begins one higher.

**Options that were not taken.** Telling Streams that the earliest offset is 0 needs no new version, but a reader of an empty topic would then never reach its end.
The gap could be left in every recreated topic. But the manual has said that they begin right after the old end, and only readers of compacted topics expect gaps anyway.

**Cost.** As on Kafka, an application whose global table has lost records stops once, and asks to be started again.

**What remains.** A table over a topic without `compact` is still trusted if it stands at the highest old end. So is the local state of other frameworks, which Weir cannot tell from consumers that must skip nothing.
We considered refusing a fetch of Streams at a recreated topic's very start, unless its connection had asked for that start. But a sound store of a topic that is still empty stands there too, so its application would fail at every other start. That was not built.

**Tests.** `test_a_global_table_forgets_the_keys_of_a_deleted_topic` and `a_recreated_table_begins_above_the_position_of_a_store_that_was_caught_up`.
