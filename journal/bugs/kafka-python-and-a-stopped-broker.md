# kafka-python ended if it started just after a broker had stopped

The independent tester of the core found it: 7 of 36 consumers that started a second after a clean stop raised an exception from their first `poll()`.

**Cause.** Metadata from v12 on lists a broker for 9 s after its sockets have closed, for librdkafka's sake. kafka-python speaks such a version too, and ends if the broker that it draws refuses its connection.

**Fix.** Such a broker is not listed to kafka-python. That costs nothing.

**Test.** `a_broker_that_has_just_died_is_still_listed_but_leads_nothing`.
