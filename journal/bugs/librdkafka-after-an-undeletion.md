# Open: librdkafka refuses records after an undeletion

**Found by** the independent tester of clients.

**How it showed.** A producer that had seen its topic go refused every record with "Unknown topic", for 267 s after the topic was back. It acknowledged none falsely.

**Cause.** For `topic.metadata.propagation.max.ms` (30 s) after it has come to believe that a topic is gone, librdkafka takes Metadata with that topic's id for stale (`rd_kafka_topic_set_exists`).
It adopts the partitions all the same, and so stops asking every second. Its next refresh comes after five minutes.
Its own scan ends that belief within a second, and renews it 30 s later. So it takes an answer within such a second, as when the application calls `list_topics`. In four runs without that call, the producer recovered.

**Cures that were weighed, and not built.**

| cure | why not |
|---|---|
| Give the topic a new id. | Consumers would take it for another topic, and lose their positions. |
| Hide it from librdkafka for 30 s. | A broker cannot tell which clients saw it go. All the others would stop too, and their consumers would rebalance. |
| Hang up after 30 s, which makes it ask. | Its question may have gone to any broker, on a connection that now carries other topics' records. Those would be stored twice. |

**Test.** `test_librdkafka_writes_again_soon_after_its_topic_is_back` is expected to fail.

The same tester once saw `commit_transaction` hang after a deletion of two seconds. That has not been reproduced.
