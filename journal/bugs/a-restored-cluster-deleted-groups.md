# A restored cluster deleted groups

The independent testers of the operator's tools and of the record found it. Before `weir resume`, a restored cluster purged deleted groups and expired idle ones.

**Cause.** The catalog's chores asked whether the cluster takes writes, and the shards' chores did not.

**Fix.** A shard's leader proposes no purge, expiry or tick of the groups' clock while the cluster is read-only. No format changes.

**Test.** `test_a_restored_cluster_neither_expires_nor_purges_a_group_before_it_is_resumed`.
