# A stand-in forgot its donor's deleted topics

The independent tester of the operator's tools found it. After a restore from a copy, a group had no offset in a topic that was deleted or brought back during the copy.

**Cause.** A stand-in took its donor's groups and live topics, but not its deleted ones. So it never noticed that a topic had come back, and the offsets stayed set aside.

**Fix.** It takes the deleted topics too. It now names every field of the ledger, so a new one does not compile until somebody has decided about it.
Nothing else was tried, and no format changes.

**Test.** `a_stand_in_has_the_offsets_in_a_topic_that_was_brought_back_after_its_donor`.
