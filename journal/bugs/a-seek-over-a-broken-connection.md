# KafkaJS's seek was lost with its connection

**How it showed.** A handler sought back, and the connection broke between the commit and the OffsetFetch that [make up a seek](../kafkajs-seeks.md). The consumer handled 1 record of 15, with no error.

**Cause.** Only the connection remembered that the commit had gone backward. The question came on a new one, and got the higher offset.

**Fix.** The broker remembers it too, for a minute, by user, address, client id, group and partition (`kafka/quirks/kafkajs/reconnects.rs`).
That alone would refuse a lag monitor in the same process, all through a replay with `autoCommit: false`. So a question is refused only if its connection is newer than the commit,
has joined no group, and the connection that committed is closed or says nothing for 4 s. A join or a leave on that connection ends the matter.

**Cost.** Such a monitor waits for the member's next heartbeat or commit. It gets POLICY_VIOLATION for up to a minute if the member was killed, or is stuck, just after a backward commit.
Its question is the very one that the member would ask, and an error is better than skipped records: `test_a_monitor_is_answered_just_after_a_member_that_replayed_was_killed` is expected to fail.
Two other signs were weighed, by KafkaJS's source. A new process sends ApiVersions, but so does a member that has failed to reach its first broker, and neither sends it to a second one.
And the error could wait for the member's next heartbeat, which no monitor sends. But the member would skip first, and in silence if it stopped or joined again.

**What is left.** If the coordinator dies between the two requests, KafkaJS joins again. Nothing then tells its question from that of a member that has been given partitions, which must be answered.
`test_a_seek_back_is_done_or_fails_though_the_coordinator_dies` is expected to fail. Three cures were built. Each made that test pass, and neither was kept:

| tried | what it broke |
|---|---|
| Refuse KafkaJS's backward commit itself. | A consumer with `autoCommit: false` that committed 10 and then 9 was ended at once. P7 promises it success. |
| Keep the mark through a restart and a join, and refuse the next question of a member. A file stood in for the shard's log. | After that same harmless commit, the next ordinary rebalance ended a consumer. |
| The same, but only a coordinator that has inherited the mark refuses, and only once. | A consumer that had committed 15 and then 14 was ended by the next failover. Without it, it joined again and carried on. |

The commit of a seek and such a late one are the same bytes, and so are the join and the question that follow.
So a broker either answers both or ends both. To end both is the worse bug. Applications that commit out of order run on Weir, and would lose consumers to every rolling restart.
One that seeks back with `autoCommit` is ended at its first seek anyway, unless the coordinator dies within that round trip.

**And no cure exists if the commit is lost.** KafkaJS forgets a seek before it sends the commit, and never repeats it. If the connection or the coordinator fails before the commit arrives, no broker hears of the seek.
With each cure, and on Kafka 4.4, the consumer then handled 1 record of 15, with no error: `test_a_seek_back_is_done_or_fails_though_its_commit_never_arrives` is expected to fail.
The brokers see a consumer that has committed 15 and lost its connection, just as if it had never sought. To refuse in both histories is to end every KafkaJS consumer whose connection breaks.
Even that would not do, since KafkaJS may restart itself and join as a new member. New members would have to be refused too, and the group could never run again.

**Test.** `test_a_seek_back_is_done_or_fails_though_the_connection_breaks`, and the two beside the code.

**A second reader** confirms both. A seek whose commit never arrives leaves no trace, and one whose commit does is the same bytes as a late commit, which P7 must accept.
The monitor could be answered sooner only by forgetting the mark sooner, and a member that was slow to reconnect would then skip records in silence.

**The first cure was tried again for cluster version 7, and taken back.** A group can now [allow rewinds](../a-rewind-in-one-step.md), so we thought that only applications which commit out of order would pay, and that they had a way out.
But KafkaJS commits backward by itself, on its defaults. It has a fetcher for each broker. If the old leader's answer comes after the new leader's, it handles those records again, and commits their end.
The independent tester of rewinds delayed one answer while the leader changed. The consumer committed 4 and then 2, and was ended for good. It takes such a delay: 36 restarts, pauses and moves ended none of 18 consumers.
The refusal would only have halved the moment in which a seek can be lost, and only in applications that any other seek back ends. So the commit succeeds, and those applications allow rewinds.
`test_kafkajs_carries_on_when_the_old_leaders_records_come_after_the_new_leaders`

**The ignored commit was then put in the shard's log, and that is no cure either.** The prototype wrote the member, its generation and the lower offset as the metadata of the offset that stays, before it answered.
The next commit that was taken cleared that mark. Only a coordinator that had inherited it acted on it, and only for a member's question. We ran two histories, and killed the coordinator in each just after it had answered the backward commit.
One is the seek. The other is the late answer, in a consumer that seeks nowhere.

| what the next coordinator tells the member | the seek | the late answer | P7 |
|---|---|---|---|
| The higher offset, as today | It is lost in silence. | The consumer carries on. | It holds. |
| POLICY_VIOLATION | Its test passes. | The consumer was ended for good, in 2 runs of 2. | It holds. |
| The lower offset | Its test passes. | The consumer carries on. | OffsetFetch goes backward. |

We had hoped that the member's id, or what it does next, would tell the two apart. But in both histories KafkaJS restarted itself, and sent FindCoordinator, JoinGroup, SyncGroup and OffsetFetch on a new connection.
No heartbeat or commit reached the next coordinator before that question. The seeking consumer also sent LeaveGroup as it restarted, so a leave must not clear the mark.
The log can therefore say that a commit went backward, but not why. Only the last row serves both consumers, and a group that allows rewinds already gets it.
`test_kafkajs_carries_on_when_the_old_leaders_records_come_after_the_new_leaders[dies]` now holds the second history.

One more sign was reasoned, and not built. A late answer comes from a former leader, so its commit is never above the offset at which the present leader began. A mark could be kept only for commits above that.
But a seek into older records would still be lost. And an application that commits out of order would be ended by a failover, as in the third cure above.

**A monitor was also told from its member by its lookup.** `fetchOffsets` sends FindCoordinator before each question, and a member that only reconnects sends none. So the prototype answered any connection that had sent one.
The monitor's test, which has one broker, then passed. But KafkaJS sends the lookup to a broker that it picks at random. On three brokers 7 new monitors of 30 were answered, against none without the rule.
By its source, a member also sends that lookup in `describeGroup`, and when another of its fetchers joins again, so the rule would let a few more seeks be lost in silence. It was not kept.
The log does not help here: a killed member and one whose connection broke leave the same mark, and both questions can be the first request on their connection.
