# A short timeout beat the quota

**Who found it.** The independent tester of security.

**How it showed.** With `request.timeout.ms=10` and one second of its rate in flight, librdkafka wrote 26 to 120 times its quota.

**Cause.** [A produce goes ahead unpaid](a-quota-that-only-delays.md) after half of the timeout that its client names, and nothing held the connection afterwards.

**Fix.** A timeout of under 10 s counts only from the end of the wait that the connection was last told of, as in Kafka. No hold is longer than 15 s, as before. The same producer now wrote 1.0 times its quota.
A produce with `acks=0` counts as told. A connection that closes leaves its wait to the quota, and a new one inherits it.

| option | why not |
|---|---|
| The same rule for every timeout | It was built first. A light producer with sarama's default was held for 15 s in place of 5, beside the debt of others, and kafka-go would have given up. Two tests showed it. |
| A least hold of a few seconds | It would time out a client that has waited as it was told to. |

**Tests.** `a_short_timeout_is_no_way_round_a_quota`, and `test_a_producer_with_more_in_flight_than_its_timeout_covers_is_held_to_its_rate` with its shorter timeout.

**Cost.** A client with a short timeout can time out, if it ignores the wait or has just connected after another left one behind. Its held produce is then withdrawn.

**What is left.** Producers with more in flight than a usual timeout covers still exceed the rate. Only a refusal or a timeout could hold them, and both have reordered records here.
A hold can also still outlast a transaction. To cut it to the transaction's timeout would bring this bug back, since the client names that timeout too.
