# A restore guessed a purge that never happened

**How it showed.** The independent tester of the operator's tools read it in the code, and a test of the catalog confirmed it. It was not run on real processes.

**Cause.** A restore from a copy applies the commands beyond a missing segment, to learn which records were released on purpose. If an undeletion lay in the gap, a later deletion seemed to exceed the limit on deleted topics, and purged the topic that had been brought back. The restore then emptied that topic.

**Fix.** Beyond a gap, a deletion purges no other topic (`catalog/archive/gaps.rs`).

**Test.** `a_restore_past_a_gap_empties_no_topic_for_a_purge_that_never_happened`.

**Cost.** A topic that the limit did purge beyond a gap comes back with its records.
