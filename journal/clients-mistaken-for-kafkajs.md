# Plain clients were taken for KafkaJS, and lost idempotence

**How it showed.** With no fault, the chaos run's probe had every batch after a gap stored. So were a batch that overtook another, and a repeat of an old one.

**Cause.** [KafkaJS was known by its InitProducerId alone](other-records-under-the-same-sequence.md): version 1 with a timeout, from a client that had not named itself. That is plain protocol.
Whoever sent it got an id whose sequence numbers are hardly checked.

**Fix.** Each batch must bear the guess out: it comes in Produce v7, where KafkaJS stops, and has 0 for its leader's epoch. Any other is judged and stored under the id that a plain client
would have had, and so strictly. The evidence has to be in the request: KafkaJS sends ApiVersions only on its first connection, and the application chooses its client id.
sarama needs no such check. It is known only by naming itself, and is spared only the refusal that an unknown producer gets.

**Test.** `tests/clients/test_mistaken_for_kafkajs.py`, and "a misnumbered batch is refused" in `tests/chaos`.

**Cost.** A client that only begins like KafkaJS has each batch copied once, and its stored batches bear an id that differs in one bit from the one that it was given.
One that sends exactly what KafkaJS sends, in both requests, is still taken for it.
