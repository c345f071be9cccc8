# A leader that stalls for a second still reordered librdkafka

**Who found it.** The independent tester of the cure for frozen leaders.

**How it showed.** A leader was stopped for 1 s. One to four of 24 producers, with one request in flight and no idempotence, had a record stored after newer ones. 9356b53c did that to twelve, and Kafka to none. They read Metadata every 300 ms.

**Cause.** There were two. Any heartbeat of the old leader ended the wait of the other brokers' Metadata, whose answers then raced with its refusal of the produce that it held.
And the client's debug log showed the old leader's own first answer naming the successor, with an older produce queued behind it on that connection.

**Fix.** A broker that is heard after 450 ms of silence stays displaced for 400 ms more. Meanwhile the others' answers to librdkafka wait, and its own name no leader for what it has lost. They cannot wait, since the produce would wait with them.

| build | runs that reordered |
|---|---|
| before | 3 of 3 |
| the longer wait alone | 3 of 9 |
| both | 0 of 12 |

To leave the old leader out of such answers was not tried. It would make librdkafka give up requests that a healthy broker has stored.

**Cost.** After such a stall, a librdkafka client that reads Metadata waits up to 0.6 s longer. A planned hand-over is as before, and so is its small race, which Kafka has too.

**Tests.** `test_one_request_in_flight_keeps_its_order_past_a_leader_that_stalls_for_a_second` and `a_leader_that_has_just_woken_names_no_successor_to_librdkafka`.
