# Answers that were built after a wait took memory without bound

**How it showed.** With 120,000 partitions, a DescribeLogDirs of 21 bytes on each of 400 connections grew a broker by 919 MB. Metadata that named those topics, and one more to be created on first use, took 860 MB.

**Cause.** A user's admin requests take turns, and a turn lasts until its answer has room. But a request that waits for something gives its turn up, and these two then built answers that no field of theirs had been charged for.

**Fix.** Both wait for room, and are charged for their partitions, before they build the answer. They now take 68 MB and 183 MB.

**Test.** `test_small_requests_whose_large_answers_are_built_after_a_wait_take_bounded_memory`.

**Cost.** At its user's share, such a request waits.
