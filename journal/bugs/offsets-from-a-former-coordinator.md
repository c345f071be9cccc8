# librdkafka left partitions unread after asking a former coordinator

**How it showed.** In a run under load, two of three brokers were restarted as a classic group's coordinator moved. A member reported "Failed to fetch committed offsets for 6 partition(s): Not coordinator", against P8.
librdkafka does not ask again after that, so such partitions wait for the next rebalance.

**Cause.** Weir [hung up instead](../stock-clients.md#a-member-whose-coordinator-moves-just-after-assigning), but only on a connection that had been given an assignment, or on the group of one for ten seconds.
A broker that has restarted knows of neither, nor does any other former coordinator. Nor is a consumer that picks its own partitions ever given one.

**Fix.** librdkafka gets NOT_COORDINATOR for the group, which makes it look for the coordinator, and [an unstable offset](an-unstable-offset-taken-for-none.md) for each partition, which makes it repeat the request.
That needs no memory of the client. Those that do not name themselves as librdkafka, or send a version before 7, are hung up on as before.

**Tests.** `test_a_consumer_whose_connection_was_given_no_assignment_reads_though_its_coordinator_moves`, `librdkafka_is_told_to_ask_again_by_an_offset_that_is_not_taken_for_none`.

**Cost.** librdkafka's `committed` now waits for the new coordinator, where it failed at once. If the assignment changes while the request is under way, the application still sees the error, though librdkafka then asks again.

## The admin client

librdkafka's admin client [crashes at that answer](../stock-clients.md#two-faults-that-are-the-clients-own), before this fix and after, as it does on Kafka:
`test_librdkafkas_admin_client_outlives_a_change_of_coordinator`. Hanging up was tried in its place, and so were the codes 14 and 7. None crashed it. But it remembers the coordinator, so after the first two each later call came to the same broker and failed too.
And its request is like that of a consumer which reads uncommitted, and which needs the 16.

**Fix.** From cluster version 6, a former coordinator passes the request on, if it is librdkafka's and no member has joined on its connection (`shard-machine/forwarding.rs`).
The leader serves it as it does its own clients', after a quorum has confirmed it. If no answer comes within 3 s, a request for all offsets gets 14, since only an admin client sends that.

The first version trusted its own copy of the catalog, and said "no offset" of a partition that it had not heard of. An answer now counts only if both brokers know the same topics:
`test_a_broker_whose_catalog_is_behind_passes_on_no_answer_that_hides_an_offset`.

**Cost.** Two new messages between brokers. A consumer that uses `assign` waits up to 3 s before it hears that a coordinator is out of reach.

**What is left.** A request that names partitions may be a consumer's. So it still gets 16 from a broker that is cut off, or cannot reach a leader that others have:
`test_librdkafkas_admin_client_outlives_asking_a_cut_off_broker_for_named_partitions` is expected to fail. An answer of over 512 KiB is not passed on, since it would delay the log's entries.
