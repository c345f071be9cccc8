# Open: a growth stalls if two new brokers were started before it

**Found by** the independent tester of the recovery fixes, who also saw it on the last build of cluster version 5.

**How it showed.** An empty broker met the single broker. That was stopped, a second empty broker was started, and `weir grow` ran. The second stayed in the old generation, and the cluster took no writes until it was restarted.
The status said to keep its empty disk. If the second starts after the growth, all is well.

**Cause,** by reading. The second takes the single broker's lineage from the first. It lacks `has_met_a_single_broker`, so it never gives that lineage up.

**No fix was tried.** It would change when a broker gives up its lineage, which is too risky just before a release for a stall that a restart ends.

**Test.** `test_a_cluster_grows_though_two_new_brokers_were_started_too_early` is expected to fail.
