# KafkaJS lost a record to a like one that had overtaken it

**How it showed.** Eight overlapping senders shared one idempotent KafkaJS producer, and sent the same value through eleven changes of leader. 6,825 records were acknowledged, and 6,822 stored.

**Cause.** [Any batch of KafkaJS's was stored](other-records-under-the-same-sequence.md), even one that skipped ahead. But it sends one request at a time to each *broker*, so a send to the new leader can overtake one that the old leader has.
When that one fails, KafkaJS takes back its numbers, and the next batch has the sequence of the stored one. With the same records too, it was taken for a retry.

**Fix.** At first, while the leader was new, a batch that skipped ahead was asked to retry, up to 99 times. [A simpler rule](kafkajs-reuses-acknowledged-numbers.md) has replaced that.

**Test.** `test_kafkajs_loses_no_record_to_a_like_one_that_overtook_it`, in `tests/clients/test_kafkajs_producers.py`.
