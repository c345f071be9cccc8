# A batch could overtake a refusal that only its connection heard

**Who found it.** The readers of [the earlier fix](a-refusal-that-no-shard-heard-of.md).

**How it showed.** In tests of the Kafka layer, and never on real processes. A later batch reached the node past a refused one in three ways:

- The router, a shard or the transactions' gate had refused the earlier one without queuing it.
- The connection had forgotten all its refusals, because it had 4,096.
- The later batch was not the very next one. Any batch removed the note.

If that happens twice to a producer that the partition does not know, the ledger stores the later batch. librdkafka then reports the earlier one as delivered.

**Cause.** Each stage held back only what followed its own refusals, and several stages did not.

**Fix.** The connection hears every refusal, but too late, since the next batch is at the node by then. However, the ledger never takes an unknown producer at its first attempt.
So once a connection has heard "unknown producer", it passes that producer's batches on one at a time, and refuses any that is ahead of the last refused one, whoever refused that.
It forgets no note. They count among its tables, and a connection whose tables outgrow their share is closed.

To note every NOT_LEADER_OR_FOLLOWER was rejected. Whenever a lead returned, each producer would be refused once in vain for each partition.

**Tests.** `no_batch_of_an_unknown_producer_passes_a_refused_one_twice_whoever_refused_that`, `a_refusal_holds_back_every_later_batch_beside_thousands_of_other_refusals`.

**Cost.** An unknown producer's second batch waits for the answer to its first, and so do the requests behind it on that connection.

**What is left.** The notes end with the connection. To overtake now, a client must reconnect between its attempts, and each time a separate change of the catalog or of a transaction must fall between its two batches. We have not provoked that.

Cluster version 7 has [another rule](../fewer-exceptions-for-sequences.md), which ends what is left here.
