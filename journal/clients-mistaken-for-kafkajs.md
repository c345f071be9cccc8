# Plain clients were taken for KafkaJS, and lost idempotence

**How it showed.** With no fault, the chaos run's probe had every batch after a gap stored. So were a batch that overtook another, and a repeat of an old one.

**Cause.** [KafkaJS was known by its InitProducerId alone](other-records-under-the-same-sequence.md): version 1 with a timeout, from a client that had not named itself. That is plain protocol.
Whoever sent it got an id whose sequence numbers are hardly checked.

**Fix.** Each batch must bear the guess out: it comes in Produce v7, where KafkaJS stops, and has 0 for its leader's epoch. Any other is judged strictly. The verdict travels in the last bit of the
batch's fingerprint: a first attempt changed the batch's producer id, and so readers no longer got the bytes that were sent. The evidence has to be in the request: KafkaJS sends ApiVersions only on its first connection, and the application chooses its client id.
sarama needs no such check. It is known only by naming itself, and is spared only the refusal that an unknown producer gets.

**Test.** `tests/clients/test_mistaken_for_kafkajs.py`, and "a misnumbered batch is refused" in `tests/chaos`.

**Cost.** Under such an id a fingerprint has 31 bits of hash. A client that sends exactly what KafkaJS sends, in both requests, is still taken for it: one case of `test_a_client_that_only_begins_like_kafkajs_has_gaps_and_repeats_refused` is expected to fail.
