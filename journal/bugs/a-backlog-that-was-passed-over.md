# A slow consumer got none of a backlog in the log

**How it showed.** The bucket was down, and eight others read the backlog. A consumer with one busy partition, and 1.5 s between polls, got next to nothing of another that lagged.

**Cause.** A fetch that has records does not wait for another partition's range. The range was read back, and had made way for another reader's before the consumer returned.

**Fix.** A connection remembers the partitions that a fetch passed over. Until they have caught up, their next records are read while the consumer is away,
and a copy is kept for its next fetch (`fetch/passed_over.rs`). The partition that has waited longest has a read of its own, and up to 63 others share one.
A copy is given out only if the node has just said that its offsets exist. It is lent from its user's share of the memory, a third at most (`budget/loan.rs`).

**What was tried first.**

- Keeping ranges longer would starve the other readers.
- Each fetch waited for the range, within its own `fetch.max.wait.ms`. On a busy machine the queue for the disk alone took nearly 500 ms, and the test failed.
- Each fetch waited for up to 2 s. That broke P6: a fetch that would wait 10 ms took 560 ms more, and the consumer's other partitions were late by as much.

**Tests.** `test_a_slow_consumer_gets_a_backlog_that_is_read_back`, `test_a_fetch_is_not_held_beyond_its_wait_for_a_backlog`, `kafka/tests/protocol/backlogs.rs`.

**Cost.** One more request to the node, or two, and one copy of the records, for each fetch of such a consumer. It is passed over twice before the first read begins.
A user whose connections hold a third of the memory is lent none, and a copy is dropped when memory is short. Its slow consumers then wait until there is room.
