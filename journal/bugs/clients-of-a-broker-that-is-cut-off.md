# A broker that was cut off from its peers kept its clients

**How it showed.** A partition's leader was cut off from the other two brokers, while clients still reached all three. Another broker led at once.
But 30 of 30 running librdkafka producers wrote nothing in 75 s, most consumers read nothing, and `/readyz` said ok.

**Cause.** The broker answered every Metadata with "no leader", and listed the other brokers so that clients might ask them. But a client asks the broker
that it is connected to, and dials no other while that one answers.

**Fix.** A broker that hears neither a majority nor the catalog's leader closes a connection that has asked it for Metadata or a coordinator for 2 s
(`kafka/quirks/stranded.rs`). It first answers every request that it has begun, so no batch is left in doubt. A tool that asks once, and then sends its request, is not disturbed.
Resetting all connections once would have missed those that came later, or came back. If it knows no leader at all, it also fails `/readyz`.

KafkaJS and kafka-go's groups still stuck, since they come straight back to the same broker. Refusing connections would have refused everybody when the others are really down.
So these two are sent to another of the shard's replicas, at random, as a stale broker might send them: KafkaJS by Metadata v6 once it has asked in vain, and kafka-go by FindCoordinator v0.
That needs [proof that the others run](hanging-up-with-nowhere-to-go.md), and [one name for all partitions](kafkajs-and-a-guessed-leader.md).

With only one link cut, a few new producers never found the leader at its other end. Hanging up would be wrong there, since the broker serves its own shards. So from cluster version 4,
heartbeats say whom their sender hears leading, and Metadata and FindCoordinator pass on a leader that this broker has not heard for 3 s. Nothing else acts on that.

**Cost.** Each heartbeat has about 15 bytes more for each log. When most machines are off, the clients of the rest reconnect every few seconds.

**Tests.** `tests/cluster_faults/test_cut_links.py`, `tests/clients/test_isolated_brokers.py`, and `crates/server/kafka/tests/protocol/stranded.rs`.
