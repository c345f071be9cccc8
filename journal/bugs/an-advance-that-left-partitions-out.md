# An advance that left partitions out

**Found by** the independent tester of upgrades.

**How it showed.** After `weir group advance --to end`, the group read the whole backlog of a partition in which it had never committed.

**Cause.** The command took the partitions that had offsets, and not those of the topics that had.

**Fix.** It takes every partition of those topics, as its help says.

**Cost.** None.

**Test.** `test_a_group_is_advanced_in_partitions_that_have_no_commit_too`.
