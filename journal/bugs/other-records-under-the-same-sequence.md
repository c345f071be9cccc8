# Other records under the same sequence were called a duplicate

**How it showed.** With no fault, an idempotent KafkaJS producer lost 5 of 120 acknowledged records, and stored 5 twice. The tests had never turned its idempotence on.

**Cause.** One partition of a request had forgotten the producer and refused its batch, while the others stored theirs. On any error KafkaJS takes back the sequence numbers of the
whole request. Its next batch to a partition had the sequence and the count of a stored one, and other records. The ledger compared only those two.

**Fix.** Two things.

- The ledger also compares a fingerprint: xxHash32 of the inflated records without their times, made when the batch is validated and carried in the entry's table. The batch's own checksum would not do,
  since KafkaJS and `LogAppendTime` change its timestamps at each attempt. Other records get error 45.
- KafkaJS is known by its InitProducerId [and its batches](clients-mistaken-for-kafkajs.md), and its id says so. It is never refused for being unknown. Its other records are stored, since it has no way to recover from 45.

**Test.** `tests/clients/test_kafkajs_producers.py` and `test_other_records_under_the_same_sequence_are_not_acknowledged`. KafkaJS and kcat now run with idempotence on.

**Cost.** Cluster version 4. Each idempotent batch is hashed once, and takes four more bytes in the log and in a checkpoint. With [the times](the-time-of-a-duplicate.md), a row in memory grows from 64 to 104 bytes.

**What is left.** KafkaJS's sequence numbers do not name its batches, so [some cases cannot be told from their twins](kafkajs-reuses-acknowledged-numbers.md#where-there-is-no-sign).

Every client's id from before cluster version 4 carries on, and [so does KafkaJS's](kafkajs-with-an-old-id.md):
`tests/clients/test_idempotence.py`.
