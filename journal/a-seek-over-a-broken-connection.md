# KafkaJS's seek was lost with its connection

**How it showed.** A handler sought back, and the connection broke between the commit and the OffsetFetch that [make up a seek](kafkajs-seeks.md). The consumer handled 1 record of 15, with no error.

**Cause.** Only the connection remembered that the commit had gone backward. The question came on a new one, and got the higher offset.

**Fix.** The broker remembers it too, for a minute, by user, address, client id, group and partition (`kafka/quirks/kafkajs/reconnects.rs`).
That alone would refuse a lag monitor in the same process, all through a replay with `autoCommit: false`. So a question is refused only if its connection is newer than the commit,
has joined no group, and the connection that committed is closed or says nothing for 4 s. A join or a leave on that connection ends the matter.

**Cost.** Such a monitor waits for the member's next heartbeat or commit. It gets POLICY_VIOLATION for up to a minute if the member was killed, or is stuck, just after a backward commit.
Its question is the very one that the member would ask, and an error is better than skipped records: `test_a_monitor_is_answered_just_after_a_member_that_replayed_was_killed` is expected to fail.

**What is left.** If the coordinator dies between the two requests, KafkaJS joins again. Nothing then tells its question from that of a member that has been given partitions, which must be answered.
`test_a_seek_back_is_done_or_fails_though_the_coordinator_dies` is expected to fail.

**Test.** `test_a_seek_back_is_done_or_fails_though_the_connection_breaks`, and the two beside the code.
