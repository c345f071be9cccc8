# kafka-go starved under a quota that it shared

**Found by** the independent tester of clients.

**How it showed.** Beside two librdkafka readers under one `consumer_byte_rate` of 1 MB/s, kafka-go read no record in 80 s, and they read over 11,000 each. Its application saw no error.

**Cause.** A fetch that gets no turn within a second is answered without topics, as in Kafka. kafka-go takes that for an error, and connects again. A place in the line belonged to a connection, so it began at the back each time.
[The shorter hold for sarama](a-quota-that-kept-heartbeats-back.md) made that the ordinary case.

**Fix.** The quota keeps such a reader's place, under a hash of its topic, partition and offset (`quirks/reconnecting.rs`). Its hold also ends with the wait that it asked for, since it would hang up soon after that, and waste its turn.
Only connections that were already taken for kafka-go's are affected. In the tester's case it now read 7,936 records, and the others 7,936 and 8,680.

These cures were rejected on reading kafka-go 0.4.51:

| cure | why not |
|---|---|
| Name the partition, with no records. | It connects again at that too, unless the high watermark equals its offset. That would tell it falsely that it has read everything. |
| Give the partition REQUEST_TIMED_OUT, at which it keeps its connection. | It leaves the end of such a response unread, and so misreads the next. |
| Hold it for all of its own wait. | It would still starve under any longer debt. |

**Cost.** A quota keeps up to 255 places at each broker, which is 4 KB. Beyond that, those who are furthest ahead keep theirs. kafka-go still connects again about once a second for each partition while it waits.

**Tests.** `test_kafka_go_has_its_turns_under_a_quota_that_it_shares` failed without the fix. Its first form, with one broker and one turn, did not.
See also `kafka_go_keeps_its_place_in_the_line_though_it_reconnects` and `a_quota_holds_kafka_go_no_longer_than_it_has_asked_to_wait`.
