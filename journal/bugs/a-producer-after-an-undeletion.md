# A producer that an undeletion ended

**Found by** the independent tester of producers.

**How it showed.** When a topic was brought back in place of its replacement, librdkafka's idempotent producer ended with a fatal error, and aiokafka's failed for good.

**Cause.** The partitions came back with their producers' old sequence numbers, while the producers had gone on.

**Fix.** An undeletion treats producers as a loss of records does. Their retries are still duplicates, and each goes on from the lowest batch that it keeps sending.

**Tests.** `a_producer_whose_sequence_went_on_carries_on_in_an_undeleted_topic`.

**Cost.** A producer's first batch after an undeletion may be refused twice. It waits for cluster version 6.
