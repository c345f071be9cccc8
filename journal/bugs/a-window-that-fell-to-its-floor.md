# The send window starved readers on noisy machines, and distant ones

**Who found it.** The window's author, on nine separate machines. The independent tester of that fix found the distant reader.

**How it showed.** Two hundred replays got 669 MB/s where the links carry 2,250, and consumers at the tail fell 28 s behind. A consumer that was 70 ms away read old records at half its former rate, so after one pause it never caught up. On one machine, the test of 200 replays took 21 s where it had taken 9.

**Cause.** The window held what was acknowledged in the last 10 ms. So it fell to its floor wherever bytes took longer than that for another reason, and between a distant reader's answers. In the test, that reason was probably the kernel's delayed acknowledgements.

**Fix.** The window [measures the delay that it does not cause](../the-windows-base-delay.md), allows 10 ms more, and remembers its rate for a second.

**Cost.** Replays take more, so acknowledgements beside them wait longer than they did. That entry has the figures.

**Tests.** In `broker/src/send_window/tests.rs`, `replays_fill_a_link_whose_round_trips_are_longer_for_another_reason` and `a_distant_consumer_gets_an_answer_in_each_round_trip`. Both were expected to fail before.
