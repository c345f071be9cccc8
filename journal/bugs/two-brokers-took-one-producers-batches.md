# Two brokers took one producer's batches

**Found by** a second reader of [writing in one's own zone](../producing-in-ones-own-zone.md).

**How it showed.** A producer without idempotence sent a batch to the leader, and its zone's follower then came back. The next batch went there, and was stored first. Neither had an error.

**Cause.** On Kafka a former leader refuses a late batch. Here both brokers took it.

**Options.**

| option | verdict |
|---|---|
| Name the follower only to a client that is known to be idempotent. | Metadata does not say, and comes first. Only a connection that has produced would know, and franz-go asks on others. Many producers share one client id. |
| Refuse every batch without a sequence from a client in a zone. | It fails librdkafka, sarama, kafka-go and KafkaJS on their defaults, at every listener that has a rack. |
| **Only the broker that Metadata names takes such a batch.** | Built. The leader's view decides both for its own clients and for its followers' blocks. |

**The first attempt failed.** librdkafka does not count error 6 against `retries`. With `retries=0` it sent the refused batch again, behind the second.
It counts error 56, and asks who leads after that too. So it gets 56 where another broker is named already. Other clients get 6, since KafkaJS would not ask.

**Tests.** `test_a_producer_that_never_retries_keeps_its_order_when_its_follower_returns` failed before. `test_only_the_broker_that_a_zone_is_told_of_takes_its_batches_without_a_sequence` shows the rule.

**Cost.** A producer that never retries now has failures when its replica comes or goes, as at a change of leader.
A broker whose link to the follower is cut names the leader, which refuses, so such a producer must ask another broker who leads.

**What is left.** These follow from reading, and were not provoked.

- A batch that is late across two changes is taken, as it is on Kafka when a lead comes back.
- A batch with `acks=0` is never refused for this by a leader, since it would be lost in silence.
- A batch that already waits in the leader's queue is not refused. The next can pass it if its user is heavy at one broker and light at the other.
