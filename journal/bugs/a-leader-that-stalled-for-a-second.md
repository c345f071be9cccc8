# A leader that stalls for a second still reorders librdkafka

**Who found it.** The independent tester of the cure for frozen leaders. It is open.

**How it showed.** A leader was stopped for 1 s. One to four of 24 producers, with one request in flight and no idempotence, had a record stored after newer ones. 9356b53c did that to twelve, and Kafka to none. They read Metadata every 300 ms.

**Cause, by reading.** Any heartbeat of the old leader ends the wait of Metadata's answers. Those name the successor and list the old broker, and race with its refusal of the produce that it holds.

**A cure that has not been tried.** Leave the old leader out of an answer that had to wait for it.

**Test.** `test_one_request_in_flight_keeps_its_order_past_a_leader_that_stalls_for_a_second`, which is expected to fail.
