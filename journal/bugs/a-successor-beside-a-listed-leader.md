# A frozen leader reordered librdkafka's records

A test showed it once in 240 runs, and was loosened. The independent tester of clients then showed that the test had been right: with one request in flight, Weir reordered in 6 of 6 runs and Kafka in none.

**Cause.** Metadata named a frozen leader's successor after 0.4 s, and listed the frozen broker until 1.5 s. Without idempotence, librdkafka sends new records to a successor at once, and takes back the older ones only when their broker is left out. Kafka changes both in one answer.

**Fix.** A broker counts as *displaced* from when another says that it has lost its lead, or its place in sync, until it is heard again or missed. librdkafka's Metadata waits for that, if it asks about such a shard. The place in sync matters only to a client in that broker's zone.

| option | |
|---|---|
| leave the old leader out as soon as a successor is known | After a planned hand-over the successor can be heard first. librdkafka would drop a healthy broker, and store its open batches twice. |
| go on naming the old leader | A client that has only just started would go there, and wait for 60 s. |
| make every client wait | The others do not give up their requests when a broker is left out, so they would gain nothing. |

**Cost.** One reading of Metadata takes up to 1.1 s longer during a freeze, and so do the requests behind it on that connection. After a hand-over it waits for the old leader's next heartbeat at most.

**Tests.** `test_librdkafka_streams_past_a_frozen_leader_and_keeps_its_order` is strict again, and failed before. See also `librdkafka_hears_of_a_silent_leaders_successor_only_in_an_answer_that_leaves_it_out` and `a_deposed_leader_is_displaced_until_it_is_missed_or_has_had_time_to_refuse_its_clients`.
