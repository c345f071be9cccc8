# Evicting idempotent producers, and letting them begin again

**The problem.** Weir refused any first batch of an unknown producer that did not have sequence 0. That is right for a new producer whose batch 0 is still on its way.
But a producer is also unknown after a day of silence, an eviction or a restore, and in a topic that was created again. It then got UNKNOWN_PRODUCER_ID or
OUT_OF_ORDER_SEQUENCE_NUMBER. We ran six clients through an eviction, a restore and a recreated topic. aiokafka, kafka-python and sarama failed sends in all three.
librdkafka stopped for good in two, and in the third if the leader had changed. Java carried on in all three, and franz-go in two.

It is no corner case. Stock partitioners take a producer to every partition, so 40,000 vans and 4,000 partitions make 160 million pairs. No bound holds them, and
being forgotten is a van's usual state.

## Where an unknown producer begins

| option | verdict |
|---|---|
| At any batch, as in Kafka. | A batch that overtakes one at a paused leader is stored first, and the earlier one is then refused for good. Planted in the simulator, this fails 7 of 100 seeds. |
| At any batch if its id may have been forgotten, and otherwise at 0. | Brokers issue ids from separate blocks, so after one eviction most new producers look forgotten. Reasoned about. |
| At any batch, once the producer has been writing to this leader for some minutes. | It would spare the vans their retry. But order would rest on clients' timeouts, and it needs one more table. Reasoned about. |
| The leader decides, and flags the batch in the log. | It decides before earlier entries are applied, so a request from a closed connection can race it. Reasoned about. |
| **Refuse it retriably, and begin at the lowest batch that comes again.** | Chosen. The ledger counts the attempts, so every replica agrees. |

It rests on one habit that all six clients share: after a refusal they go back to their oldest unacknowledged batch. Java does not even resend a later batch
until the earlier ones have their answers, and sarama and kafka-python have only one in flight for each partition (from their sources). Four details keep that true:

- **Attempts add up only under one leader.** Otherwise batch 0 could be at a deposed leader each time that batch 1 arrives.
- **A new leader wants three attempts, not two.** As we read librdkafka, it counts a refused batch as no longer in flight just before it puts it back in the queue.
  Another of its threads can send the next batch again in between. That is from its source, and was not provoked.
- **A batch that is refused for want of room never reaches the ledger.** So the leader also refuses those that are pipelined behind it (`shard/refused.rs`).
- **The code is NOT_ENOUGH_REPLICAS_AFTER_APPEND.** After the likelier NOT_ENOUGH_REPLICAS, franz-go fetches metadata and may wait 5 s for it (from its source).

The same count of attempts now decides when a *known* producer's gap at a new leader is called out of order. That replaced the leader's own list of
[excused gaps](gaps-after-a-refusal.md).

One record's time to its acknowledgement, on a debug build and a busy machine. Medians of three and five.

| client | known, ms | evicted, ms |
|---|---|---|
| Java | 9 | 127 |
| librdkafka | 2 | 108 |
| kafka-python | 7 | 108 |
| aiokafka | 9 | 108 |
| sarama | 3 | 108 |
| franz-go | 4 | 238 |

That is each client's own back-off. The refused attempt also takes its room in the log. A fleet whose every batch goes to a new partition therefore
writes the log twice; one that keys its records by van does not.

## Whom to evict

Eviction took a shard's least recent producers, whatever their topic. So whoever could write to one topic could evict everybody else's with invented ids,
and turn their retries into duplicates. Now the topics that hold most give way, and within a topic the partitions that hold most.

That also made it incremental. An entry names a few partitions and what each may keep, where it used to make every replica look at every row.
At 390,000 pairs one such entry takes 0.6 ms, planning included, and evicts about 500. Within a partition, age is the offset of the last batch, which has no ties.

*Refusing ids that were never issued* was considered and left out. Anyone who may write can ask for real ids, or use any of the thousands below the last block,
so it stops no attacker. And a broker whose catalog lags would refuse honest producers.

**The wrong guess** was to evict the counts of attempts by age too. With more unknown producers at once than the bound, each count is then dropped just before its
producer returns, and nobody ever gets through. Keeping the oldest instead would let producers that never return fill the table. So eviction takes from the middle.

**The simulator found** one bug in this, in about one seed of two thousand. An entry said what each partition may keep of both kinds of row, and for the kind that was
within its bound that was simply the count at the time. Rows that came between the plan and its commit were then evicted for no reason, such as the copy that a retry needed.

**A check that could not fail.** At first the simulator passed all of 60 seeds with Kafka's rule planted. Its producers lost only answers, so a first batch was hardly
ever missing when the second arrived. Now they lose requests too, and most often the first.

## Why an eviction can still duplicate

A retry is the same bytes as a first attempt. Only a memory of the first tells them apart, and a client may retry for minutes. So a shard that meets more new pairs in that time than it
can remember must either make some producers wait, or take some retries for new. These were reasoned about, and [two refusals have since been built](bugs/a-share-of-no-producers.md#a-retry-can-outlast-any-share).

| option | verdict |
|---|---|
| Evict no row that is younger than the longest retry, and refuse new producers meanwhile. | No duplicates. But 500,000 rows for ten minutes admit 830 new pairs a second, and the fleet brings 5,000. Anyone who invents ids could shut a topic. |
| Keep a fingerprint of each evicted batch. | It has no offset to answer with, and sarama mishandles error 46. It also only moves the bound. |
| Refuse an unknown producer's batch that is dated before the partition's last eviction. | A van that was out of reach sends old records all the time, and would be stopped for good. |
| Search the partition for the batch. | To be unknown is a van's usual state, so nearly every batch would cost a search, perhaps in the bucket. |

So it stays, and [P3](../docs/promises.md#p3-offsets-are-dense-increasing-and-never-reused) says when it can happen. [The bound has since been moved](bugs/retries-of-evicted-producers.md) beyond what the fleet needs.

## What is left

- A producer that is evicted between a batch and its retry stores that batch twice. No bounded memory can prevent it.
- franz-go refuses, by design, to follow a name to a new topic id. No answer of a broker's changes that.
- sarama retries three times. An evicted one that also has to find a new leader uses all three. **That is a defect after a restore,** where a dead connection takes
  one attempt and the new leader wants three: `test_a_producer_carries_on_after_a_restore` failed 3 times in 150, with error 20. We have not seen what takes the extra attempt.
  Two attempts should be enough there, since no earlier leader is left to answer. But every replica applies that rule, so the change has to be in the log, behind a cluster version.
  [It has since been fixed](bugs/saramas-four-attempts.md), in another way.
