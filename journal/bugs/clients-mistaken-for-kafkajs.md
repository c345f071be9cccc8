# Plain clients were taken for KafkaJS, and lost idempotence

**How it showed.** With no fault, the chaos run's probe had every batch after a gap stored. So were a batch that overtook another, and a repeat of an old one.

**Cause.** [KafkaJS was known by its InitProducerId alone](other-records-under-the-same-sequence.md): version 1 with a timeout, from a client that had not named itself. That is plain protocol.
Whoever sent it got an id whose sequence numbers are hardly checked.

**Fix.** Each batch must bear the guess out: it comes in Produce v7, where KafkaJS stops, and has 0 for its leader's epoch. Any other is judged strictly. The verdict travels in the last bit of the
batch's fingerprint: a first attempt changed the batch's producer id, and so readers no longer got the bytes that were sent. The evidence has to be in the request: KafkaJS sends ApiVersions only on its first connection, and the application chooses its client id.
sarama needs no such check. It is known only by naming itself, and is spared only the refusal that an unknown producer gets.

**Test.** `tests/clients/test_kafkajs_producers.py`, and "a misnumbered batch is refused" in `tests/chaos`.

**Cost.** Under such an id a fingerprint has 31 bits of hash. A client that sends exactly what KafkaJS sends, in both requests, is still taken for it: one case of `test_a_client_that_only_begins_like_kafkajs_has_gaps_and_repeats_refused` is expected to fail.

**No broker can cure that.** Two narrower rules were built. Each made that case pass, and neither was kept:

| KafkaJS's gap is refused with 45 | what it broke |
|---|---|
| always | A send that overtook another at a change of leader failed. So did `test_kafkajs_loses_no_record_to_a_like_one_that_overtook_it`. |
| unless the leader is new | A request that KafkaJS had given up came late, and left a gap. Its next sends failed (`test_kafkajs_carries_on_after_a_late_request_has_left_a_gap`). |

KafkaJS takes a refused batch's numbers back, so it offers the same gap for as long as it runs. Another client can send those very requests, and keep offering its gap too.
A broker that ever takes the one takes the other, and one that never does has ended KafkaJS's producer for good, after one late request.

A second reader confirms this. Each further trait of KafkaJS's would only narrow the set of clients that are taken for it, since any client can send the same bytes.

Cluster version 7 has [another rule](../fewer-exceptions-for-sequences.md), which ends what is left here.
