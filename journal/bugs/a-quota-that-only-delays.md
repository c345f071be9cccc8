# A quota that only delays

**Who found it.** The independent testers of [the fix that brought in credit](a-backlog-under-a-quota.md), and of its two patches.

**How it showed.** Beyond 30 s of debt a produce was refused. That [reordered records](a-refusal-that-reorders.md), and [failed light producers](a-light-producer-behind-a-long-line.md).
A fetch was still held without a bound. So was an old CreateTopics, which took effect after its timeout.

**Cause.** No rule can refuse nothing, bound every wait, and hold any number of producers to a rate. If N of them send b bytes at once and each is stored within T, then Nb/T gets through, whatever the quota.
The first design gave up the bound, and the second refused. This one lets the rate give way, which is the only choice that harms no record.

**Fix.**

- A produce waits in line for half of its timeout at most, and then goes ahead. The credit, its second line and the refusal are gone.
- Requests that are in flight together share that time. A connection that never runs empty is held anew after 4 MB.
- A small produce waits, and is told to wait, only in proportion to its size and to the length of the line.
- A fetch needs no such choice. After 5 s it gets Kafka's empty answer.
- An old CreateTopics or CreatePartitions goes ahead a second before its timeout.

**Measured,** once each, on three brokers and a busy machine.

| load | result |
|---|---|
| Six Java producers flood 200 kB/s. | Light sarama, franz-go and KafkaJS producers, and small transactions, took a second at most. Before, sarama failed and franz-go took up to 110 s. |
| The same flood, which has two minutes of its quota in flight. | It got twice the rate. |
| Two librdkafka producers have 120 s of 100 kB/s to send. | It was stored once, in 30 s. |
| One has 90 s of 1 MB/s to send. | It was stored once, in 78 s. |
| Four have 120 s of 1 MB/s to send. | It was stored once, in 75 s, or in 45 s with idempotence. |

A first version ended the shared time whenever the socket was empty. Four librdkafka producers then had 2,585 of 120,000 records stored twice.

**Tests.** `produces_in_flight_together_share_one_hold_and_none_is_refused`, `a_light_producer_hardly_waits_for_the_heavy_ones_that_share_its_quota`,
`a_fetch_far_above_its_quota_gets_an_empty_answer_in_time_and_keeps_its_session`, `the_topics_of_a_request_go_together_and_an_old_version_is_neither_refused_nor_late`.

**Cost.** Producers that have over 15 s of their quota in flight get more than the rate: up to about 350 kB/s for each connection, or more if they name a short timeout.

**A second reader** confirmed the choice. To stop reading a connection after its answer, as Kafka does, is a hold by another name, because the requests in the socket time out all the same.
So the rate can hold at any number of clients only if a produce is refused or given up, and each of those has lost, repeated or reordered records here.

**A held write can outlast its transaction.** Two cures were weighed, and neither was built.
To hold a write for only a part of its transaction's timeout needs that timeout, which only the coordinator knows. To hold the answer to EndTxn in place of the writes would let one long transaction write at any rate.
