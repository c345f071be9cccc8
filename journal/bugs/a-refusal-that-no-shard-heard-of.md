# A batch overtook a refusal that no shard had heard of

**Who found it.** The independent tester who checked a record of clients' requests against the promises.

**How it showed.** Under a quota and on a slow link, idempotent librdkafka producers were told that 4 of 455 records were delivered, which were never stored.

**Cause.** The quota refused a new producer's first batch, and let the next one pass. The shard saw only that one, twice, and took it for the oldest. librdkafka then concluded that the first was stored.
An unknown topic, a wrong checksum and a clock in doubt are refused in the same place.

**Fix.** [A quota refuses nothing](a-quota-that-only-delays.md) any more. After any other such refusal, the connection refuses the batches that continue the refused one, until their producer goes back.
A shard also refuses a batch unqueued if its partition has just moved or returned. That was [covered later](refusals-that-only-the-connection-hears.md). It would have to befall the first batch and spare the second, two or three times in a row.

**Test.** `a_batch_that_came_before_its_topic_excuses_the_next`.

**Cost.** A connection remembers up to 4,096 refusals. A batch whose predecessor was since stored through another broker is refused once in vain.
