# KafkaJS lost a record to a like one that had overtaken it

**How it showed.** Eight overlapping senders shared one idempotent KafkaJS producer, and sent the same value through eleven changes of leader. 6,825 records were acknowledged, and 6,822 stored.

**Cause.** [Any batch of KafkaJS's was stored](other-records-under-the-same-sequence.md), even one that skipped ahead. But it sends one request at a time to each *broker*, so a send to the new leader can overtake one that the old leader has.
When that one fails, KafkaJS takes back its numbers, and the next batch has the sequence of the stored one. With the same records too, it was taken for a retry.

**Fix.** While the leader is new, a known producer's batch that skips ahead is asked to retry, until the earlier send has failed and the gap has closed. The hundredth attempt is stored, since a late copy can leave a gap that never closes.

**Test.** `test_kafkajs_loses_no_record_to_a_like_one_that_overtook_it`, in `tests/clients/test_kafkajs_retries.py`.

**Cost.** KafkaJS's later sends wait for the one that the old leader has, as other clients' do. If that leader hangs, they may run out of retries first.
