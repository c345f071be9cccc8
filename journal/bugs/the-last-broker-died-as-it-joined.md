# The last broker died as it joined, and no shard started

**How it showed.** After `weir found` or `weir restore`, the third broker was killed in the tenth of a second between joining and voting. The catalog had a leader, and no shard ever got one.

**Cause.** Seeds were claimed only once the catalog had every voter that it wanted.

**Fix.** A voter that is down is not waited for, once a majority of those that are wanted vote. So the catalog of a cluster of several is still never one disk's when its shards begin.

**Cost.** None.

**Test.** `test_a_cluster_starts_though_its_last_broker_dies`.
