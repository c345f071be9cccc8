# A false refusal of kafka-python, and two hangs of its own

**Found by** the independent tester of [the fix for its kept positions](positions-that-outlived-a-membership.md). All three follow a topic's recreation. They are open, and no cure was tried.

**A false refusal.** The coordinator pauses for 3 s, and the topic is recreated. The member is refused at the next coordinator, and recovers there. When the first one leads again, a valid commit gets `CommitFailedError`.
That showed in six of six groups whose coordinator moved, and in none of three before that fix. Nothing is lost.
By the code, the first connection stays open, and its notes still name the old topic. To drop them when the coordinator moves would let a member that has not recovered skip records, which is worse.
`a_member_that_recovered_at_another_coordinator_is_not_refused_when_the_first_returns` is expected to fail. It models only the two connections' notes.

**A member stops reading.** With release 3.0, automatic commits and `poll(1000)` on a loaded machine, it read nothing for the 60 s that it was watched, and raised nothing.
That showed in 11 of 96 groups, in at least 14 of 96 before that fix, and in 12 of 96 on Kafka 4.4. By its code, a join that a change of metadata began outlasts the poll, `need_rejoin()` turns false, and the join is never completed.
It has no test, because it shows only by chance and after a long wait.

**`send_offsets_to_transaction` hangs.** When Weir refuses the offsets, the handler of releases 2.2.15 and 2.3.0 raises `AttributeError`. That happened before that fix too, and never without a recreation. It was not tried on Kafka.
It has no test, because the tests install only release 3.0.
