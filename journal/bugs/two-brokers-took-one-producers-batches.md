# Two brokers took one producer's batches

**Found by** a second reader of [writing in one's own zone](../producing-in-ones-own-zone.md).

**How it showed.** A producer without idempotence sent a batch to the leader, and its zone's follower then came back. The next batch went there, and was stored first. Neither had an error.

**Cause.** On Kafka a former leader refuses a late batch. Here both brokers took it.

**Options.**

| option | verdict |
|---|---|
| Name the follower only to a client that is known to be idempotent. | Metadata does not say, and comes first. Only a connection that has produced would know, and franz-go asks on others. Many producers share one client id. |
| Refuse every batch without a sequence from a client in a zone. | It fails librdkafka, sarama, kafka-go and KafkaJS on their defaults, at every listener that has a rack. |
| Only the broker that Metadata names takes such a batch. | Built, and taken out again. The leader's view decided both for its own clients and for its followers' blocks. |
| **Both take it, and the manual asks for idempotence.** | Chosen. It is a known issue. |

**The first attempt failed.** librdkafka does not count error 6 against `retries`. With `retries=0` it sent the refused batch again, behind the second.
It counts error 56, and asks who leads after that too. So it was given 56, and `test_a_producer_that_never_retries_keeps_its_order_when_its_follower_returns` passed.

**Why the rule was taken out.** An independent tester ran stock clients on their defaults, with and without it.

| case | with the rule | without it |
|---|---|---|
| The link between the follower and a third broker is cut, and kafka-go has `acks=all`. It asks only the third who leads, which names the leader, which refuses. | Every write failed for as long as the cut lasted. | None failed. |
| The follower loses the bucket, and so is no longer named. librdkafka has `acks=0`. We blamed the rule for this loss, but the follower itself refuses, as a former leader does. | 3 of 120 records were lost in silence. | 2 of 120 were. |
| librdkafka has its default retries, and a batch is late at the leader when the follower returns. | It was refused, sent again, and stored behind its successor. | It is stored behind its successor too. |

So the rule helped only a producer with `retries=0`, which is rarely a default, and gave that one a failed write for its late one. The seven other clients went on through the cut.
Each broker judges for itself whom to name, so a rule that refuses by the name turns any lasting disagreement into an outage. A cure needs one word for the whole cluster, with an epoch, as a true change of leader has.

A follower that is no longer named could go on passing batches, which would save those of `acks=0`. But a refusal is all that moves a producer off a follower that limps, and Kafka loses such batches at each change of leader too. That was not built.

**Tests.** `test_a_producer_without_idempotence_writes_though_brokers_disagree_on_whom_to_name` fails with the rule.
