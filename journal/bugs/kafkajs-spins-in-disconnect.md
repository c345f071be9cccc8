# KafkaJS's consumer never returned from `disconnect`

**How it showed.** `test_a_client_survives_the_death_of_each_broker[kafkajs]` often waited in vain for its consumer to exit. The process used a whole core, and logged nothing.

**Cause.** A fault in KafkaJS 2.2.4. When the list of brokers changes, it stops its fetchers, which takes up to one long poll, and then starts new ones. A `disconnect` in between
stops only the old ones. The new ones find that the consumer is not running, and loop without ever yielding to a timer or a socket. The test ends just after a broker has come back, which is that moment.

**Fix.** In the tests' program, which now disconnects only while no fetcher may have ended. It must still leave its group and exit. Weir could avoid the moment only by listing dead brokers, which Kafka does not do either,
and which [makes KafkaJS's consumer run out of retries](../stock-clients.md).

**Test.** `test_a_kafkajs_consumer_exits_just_after_a_broker_has_come_back`.

**Cost.** None in the broker.

**What is left.** An application still meets it: `test_kafkajs_disconnects_just_as_it_learns_that_a_broker_has_left` is expected to fail. The loop sends no request, so no answer can end it.
