# Two hundred replays stalled acknowledgements, and stopped the consumers at the tail

**Who found it.** It was a known issue from trials on separate machines. The independent tester of links then showed it on one machine.

**How it showed.** Links of 20 MB/s carried producers of 6 MB/s and 200 replays. Acknowledgements waited for up to 34 s, and the tail fell behind by a second in each second.

**Cause.** Nothing was held back until replication's sockets showed a full link, which they seldom do. Replication then had the share of one connection among 70. Once the sign was given, the tail was slowed like any replay, and the limit was forgotten after seconds.

**Fix.** Answers to lagging readers go through [one send window](../one-send-window.md), which bounds their bytes in flight at all times. The downloads of replays fill the other direction, and are a bug of their own.

**Cost.** The replays got 68 to 73% of what they took with no bound on three separate machines, and 30 to 47% on nine.

**Tests.** `test_200_replays_that_fill_the_links_stall_no_producer_and_no_consumer_at_the_tail`, whose usual ack p99 was 4.4 s before. Also `broker/src/send_window/tests.rs` and `kafka/tests/protocol/lagging.rs`.
