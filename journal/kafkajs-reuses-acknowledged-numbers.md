# KafkaJS lost a record under the numbers of an acknowledged one, or ran out of retries

**How it showed.** Send A was stored by the old leader, and its answer was lost. Send B was acknowledged by the new one. A then failed, so the next send, C, got B's sequence. It had B's keys and values, was called a duplicate, and was lost.
And if A had never arrived, B was [asked to retry](kafkajs-overtakes-at-a-new-leader.md) until A failed, which KafkaJS's five retries do not outlast.

**Cause.** KafkaJS has one request in flight to each broker, and one counter for each partition. A failure lowers the counter, whatever has been sent since.

**Fix.** KafkaJS is no longer refused, and the count of 99 attempts is gone. Where there is a sign that its counter may have gone back over an acknowledged batch, a seeming retry is stored (`shard/ledger/producers/reuse.rs`).

| sign | holds |
|---|---|
| It has skipped ahead, so two of its sends were in flight at once. | [for 70 minutes](kafkajs-skipped-once.md), with or without a change of leader |
| The same connection was told that these numbers are stored. | within ten minutes of a change of leader |

**Test.** In `tests/clients/test_kafkajs_retries.py`: `test_kafkajs_loses_no_record_that_it_sends_under_the_sequence_of_a_like_one[kept]` and `test_kafkajs_does_not_run_out_of_retries_while_the_old_leader_has_a_send`.

**Cost.** After either sign a true retry is stored twice. A producer that awaits each send meets that only if an answer takes longer than its timeout, on a connection that survives, while the leader is new.
Every fingerprint gives two of its 32 bits to the signs. A connection of KafkaJS's remembers a number for each partition, up to 4,096.

## What no broker can fix

In each row, the brokers get the same requests on the same connections, and write the same answers. They cannot know which answers arrived.

| what the brokers see | it may be | or it may be | Weir |
|---|---|---|---|
| A at the old leader. B at the new one, whose connection then breaks. B's bytes again, on a new connection. | B's retry. It must be dropped. | C, as above. It must be stored. | drops it |
| A batch in partition 0, and a broken connection. The same record in partition 1, under that one's next sequence. | A retry, for which the partitioner has chosen anew. | A second send, after the first was acknowledged. | stores it |
| InitProducerId v1, and then Produce v7 with leader epoch 0 and a gap, or old numbers. | KafkaJS, which never sends the missing numbers and so would be refused for good. | Another client, which expects error 45. | stores it |

So in each row one of two histories breaks a promise, whatever the broker does. The first row's are `test_a_retry_of_kafkajs_is_stored_once_at_a_new_leader` and the `[broken]` case of the test above. The second row has `test_a_retry_that_kafkajs_sends_to_another_partition_is_stored_once`.

Only there can the choice lose a record. It takes overlapping sends, two like batches in a row, a change of leader, a lost answer, and then a fault on the other connection or a second change of leader (the case `[left]`). A third leader cannot know that B's answer arrived either. The other choice was reasoned about and rejected:
to be sure, every repeat within ten minutes of a change of leader would have to be stored. KafkaJS repeats a whole request when one partition of it has a new leader, so rolling restarts would give duplicates to producers that await each send.

**Kafka, as a control,** on one broker. The real KafkaJS had its record stored twice, as in the second row. Of batches that were made by hand, one under a stored batch's numbers was acknowledged and dropped,
even on the same connection and even with other records. A gap got 45.
