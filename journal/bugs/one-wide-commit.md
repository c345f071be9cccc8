# One wide commit stopped every broker

**Found by** the independent tester of guards.

**How it showed.** A transaction had offsets of 16,000 groups in a topic that was deleted before it committed. All replicas stood still for 8 s, and there were several elections.

**Cause.** For each group of the marker, the ledger walked every group in search of offsets in deleted topics.

**Fix.** It looks only at the group in hand. Below cluster version 6 it still walks all groups once for each marker, which gives the same state as an old replica's.

**Tests.** `a_commit_in_a_deleted_topic_looks_at_each_of_its_groups_only_a_few_times`.

**Cost.** None.
