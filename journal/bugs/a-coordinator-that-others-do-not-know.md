# librdkafka drops a coordinator that another broker does not know

**How it showed.** Two of five brokers were cut off from the rest, and one of the two was a group's coordinator. Clients reached all five. Under load, a consumer that was given its partitions one by one
reported "Failed to fetch committed offsets … Broker transport failure" once the links were mended, and read nothing. With 40 consumers started at once, it hit 53 of 160, and 62 of 80 with a topic created since the cut.

**Cause.** The consumer finds its coordinator, and asks it for offsets. Before it has them it talks to one of the other three, which does not list the coordinator in Metadata, and answers FindCoordinator with 15.
librdkafka drops its coordinator, and keeps the request for the next. When it is told of one, it fails what it has kept, and [does not ask again if its assignment has changed](a-question-lost-with-its-connection.md).
The coordinator answers for an older topic within milliseconds, so that is rare. For a topic that [its catalog lacks](offsets-from-a-coordinator-that-is-behind.md) the request waits throughout.

We had blamed the cut-off broker for [hanging up](clients-of-a-broker-that-is-cut-off.md). But none of those 53 had been hung up on, and all had been told 15.

**Fix.** While a broker knows no leader of a shard, it probes its silent peers' ports for clients (`broker/silent_peers.rs`). Metadata v12 lists each of that shard's replicas unless its probe has failed.
And FindCoordinator tells librdkafka 14 in place of 15, at which it keeps the coordinator that it has (`kafka/quirks/unheard_coordinators.rs`). Three other cures were tried.

| tried | failed | why it was not kept |
|---|---|---|
| a broker that is cut off never hangs up | 90 of 240 | It does not help. |
| list all of such a shard's replicas, with no probe | 0 of 240 | It lists dead brokers for as long as one shard lacks its majority. Calls that ask every broker would [fail or wait](../stock-clients.md), against P8. |
| say 14 only while a replica is silent | 25 of 440 | The old leader steps down before it has missed its peers, and says 15 in between. |

**Cost.** A broker that has just fallen silent stays listed until its first probe has ended, for a second or two, if it may lead a shard whose leader is unknown. During such an outage every broker
connects to each silent peer once or twice a second. librdkafka before 2.0 passed that 14 on to its application, so it is [still told 15](an-old-librdkafka-at-an-election.md).

**What is left.** If the cut takes in the ports for clients too, as seen from the other brokers but not from the client, the coordinator looks dead. The consumer then [loses it](a-question-lost-with-its-connection.md) as if it were.

**Tests.** `test_librdkafka_outlasts_a_coordinator_whose_catalog_is_behind` and `test_librdkafka_skips_no_record_for_having_been_told_to_wait`, which no longer excuse this error,
and `a_silent_broker_that_may_coordinate_is_listed_unless_its_port_is_silent_too`.
