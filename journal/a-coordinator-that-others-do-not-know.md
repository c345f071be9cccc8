# librdkafka drops a coordinator that another broker does not know

**How it showed.** Two of five brokers were cut off from the rest, and one of the two was a group's coordinator. Clients reached all five. Under load, a consumer that was given its partitions one by one
reported "Failed to fetch committed offsets … Broker transport failure" once the links were mended, and read nothing. With 40 consumers started at once, it hit 53 of 160, and 62 of 80 with a topic created since the cut.

**Cause.** The consumer finds its coordinator, and asks it for offsets. Before it has them it talks to one of the other three, which does not list the coordinator in Metadata, and answers FindCoordinator with 15.
librdkafka drops its coordinator, and keeps the request for the next. When it is told of one, it fails what it has kept, and [does not ask again if its assignment has changed](a-question-lost-with-its-connection.md).
The coordinator answers for an older topic within milliseconds, so that is rare. For a topic that [its catalog lacks](offsets-from-a-coordinator-that-is-behind.md) the request waits throughout.

We had blamed the cut-off broker for [hanging up](clients-of-a-broker-that-is-cut-off.md). But none of those 53 had been hung up on, and all had been told 15.

**Fix.** None is kept. Two were tried, with the same 240 consumers.

| tried | failed | why it was not kept |
|---|---|---|
| a broker that is cut off never hangs up | 90 | It does not help. |
| while a broker knows no leader of a shard, Metadata v12 lists all of that shard's replicas, and FindCoordinator tells librdkafka 14 | 0 | See below. |

The second is a cure, of about 15 lines in `kafka/metadata.rs` and `kafka/groups/find_coordinator.rs`. But one broker cannot tell such a cut from the loss of a shard's majority, so it lists dead and silent brokers for the whole of that outage.
Calls that ask every broker, such as listing groups, would then [fail or wait for a timeout](stock-clients.md), where P8 promises that the other shards carry on. That cost was not measured, and the fault tests were not all run with it.
A next attempt could list only those whose port for clients answers. Today a broker probes those ports only while it is itself cut off (`broker/silent_peers.rs`).

**Test.** `test_librdkafka_outlasts_a_coordinator_whose_catalog_is_behind`, which is expected to fail now and then. With an older topic only this error is excused.
