# A distant consumer that was once behind never catches up

**Who found it.** The independent tester of [the send window](../one-send-window.md), which caused it. It is open.

**How it showed.** librdkafka on its defaults, 70 ms from the brokers, followed a partition of 8 MB/s. After one pause of 3 s it fell ever further behind, on idle links. 9356b53c caught up in 14 s.
One reader of old records got 15, 5 and 3 MB/s at round trips of 20, 70 and 150 ms, where 9356b53c gave 32, 10 and 5.

**Cause.** The window is what was acknowledged in the last 10 ms. A consumer has one fetch in flight, so nothing is acknowledged between two answers, and each starts from the floor.

**Why the window stays.** Without it, replays stall every producer. The tester suggests that the size remember its best recent rate for seconds, as the window of GETs does, and fall only for losses or the link's delay. That has not been tried, and needs separate machines to judge.

**Test.** `a_distant_consumer_gets_an_answer_in_each_round_trip`, which is expected to fail.
