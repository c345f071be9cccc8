# Six readers of one partition made all leads go round

**Who found it.** It was a known issue from trials on separate machines. The independent tester of links then showed it on one machine.

**How it showed.** The readers filled a link of 20 MB/s that had 100 ms of queue. There were 14 to 60 elections in 45 s.

**Cause.** The readers' queue delayed the leader's probes, so it was found to limp. Replication was too light to give the sign that would have excused it. The readers followed the lead, and so did the verdict.

**Fix.** [The send window](../one-send-window.md) keeps that queue near 10 ms, and a peer is not late below 25. So there is no verdict to excuse, and a sick broker is judged as before. The tester's case now has no election.

**Test.** `replays_fill_a_link_of_any_speed_and_keep_its_queue_short` holds the queue under 20 ms from 5 to 2,500 MB/s.
