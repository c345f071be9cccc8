# A slow consumer got none of a backlog in the log

**How it showed.** The bucket was down, and eight others read the backlog. A consumer with one busy partition, and 1.5 s between polls, got next to nothing of another that lagged.

**Cause.** A fetch that has records does not wait for another partition's range. The range was read back, and had made way for another reader's before the consumer returned.

**Fix.** A connection remembers one partition that a fetch passed over. Until that has caught up, each fetch first waits for its range (`fetch/passed_over.rs`). Keeping ranges longer would starve the other readers.

**Test.** `test_a_slow_consumer_gets_a_backlog_that_is_read_back`.

**Cost.** Such a fetch is late by the read-back: at most 2 s, and no longer than that partition has gone without records. That can exceed `fetch.max.wait.ms`.
A first attempt kept within 500 ms, and failed the test: on a busy machine the queue for the disk alone took nearly that long.

**What is left.** The longer wait breaks P6, and `test_a_fetch_is_not_held_beyond_its_wait_for_a_backlog` shows it: a fetch that would wait 10 ms took 560 ms more. The fix stays, since late records are better than none.
A cure for both would read the partition while the consumer is away, and keep a copy of its records on the connection's account.
