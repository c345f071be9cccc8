# Open: some classic groups read added partitions only after five minutes

**Found by** the independent tester of clients.

**How it showed.** After a topic grew from four partitions to six, groups of Java, franz-go and aiokafka left the new ones unread. `weir status --check` exited with 1, and told the operator to restart their members, or check their assignor and their ACLs.
On Kafka 4.4, none of that tester's eight clients read them within 35 s.

**Cause.** The coordinator [forces one rebalance](partitions-without-an-owner.md), but these leaders evidently assign by the metadata that they have. Left alone, all three read the new partitions after 290 to 294 s, which is their refresh of metadata. They missed no record, and the status was then clean.

**Fix, of the advice only.** The status now says that some clients take five minutes, and advises a restart only after that. It still names the group at once, since those partitions really are unread.

**What is left.** No cure for the delay was built. More rebalances would bring the same assignment. A false NOT_LEADER_OR_FOLLOWER might make the group's leader refresh, but a fetch names no group, and may go to any broker.

**Tests.** `the_status_says_that_a_group_may_only_be_late_to_see_added_partitions` failed before. `test_a_classic_group_soon_reads_a_partition_that_is_added` is expected to fail.
