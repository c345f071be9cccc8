# A change that was refused for its own success

**How it showed.** When the catalog stalled for over 3 s, CreateTopics got TOPIC_ALREADY_EXISTS for a topic that nobody else had made, and CreatePartitions "cannot go from 8 to 8".

**Cause.** The broker [proposed the change twice](a-change-made-twice.md), and returned the second copy's rejection.

**Fix.** It waits for the outcome of its one proposal.

**Test.** `test_a_change_that_took_effect_is_not_refused_for_good`, in `tests/cluster_faults/test_late_changes.py`.

**Cost.** None.
