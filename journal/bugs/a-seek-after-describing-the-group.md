# A KafkaJS consumer that had described its group lost its seek

**How it showed.** A consumer called `describeGroup`, ran with `autoCommit: false`, and sought to offset 2. It began at the committed 8, with no error.

**Cause.** Up to its first OffsetFetch it sends just what [`admin.setOffsets` does](resets-that-kafkajs-took-for-done.md), so it was told to join again. KafkaJS forgets a seek that it has not committed when it joins.

**Fix.** Only a connection that has committed is told to join again. Until then a question gets COORDINATOR_LOAD_IN_PROGRESS, which also ends every fetcher's round, but keeps the seeks.
The admin call sends its first commit together with its first question, so a connection that has sent none a second later is an ordinary consumer's, and is answered.

**Cost.** Such a consumer starts a second or two later, and uses about three of its five retries for it. One with fewer retries restarts.

**Test.** `test_a_consumer_that_has_described_its_group_keeps_its_seek`.
