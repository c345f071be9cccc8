# Copies from abandoned connections overtook an unknown producer's oldest batch

**How it showed.** In the simulator's story of slow uplinks, a log had room again, and refused all five batches of a producer that it did not know. Two connections that the producer had abandoned then each
delivered a copy of the fourth. That was stored, the first three got error 45, and librdkafka would have reported them as delivered.

**Cause.** A producer that went back once, and not as far as its lowest batch, was taken to have given that one up. [The leader's own refusals](a-refused-batch-overtaken-on-a-slow-link.md) had been cured of this, and the ledger's had not.

**Fix.** The ledger passes over twenty such returns in a row, and counts afresh whenever the lowest batch comes. It cannot go by time, since a shard's uptime stands still while nothing is stored.
A gap's row now goes as soon as its producer stores a batch. It used to stay for ten minutes, and a producer that was evicted meanwhile would have paid the twenty returns.

**Test.** `copies_from_abandoned_connections_do_not_overtake_an_unknown_producers_oldest_batch`, `a_gap_that_has_closed_costs_an_evicted_producer_no_retries`, and the story.

**Cost.** Cluster version 4, and one more number in a gap's row. An unknown producer that does give its lowest batch up, and keeps its epoch, pays twenty more retries.
