# A group that rebalanced while its topic was gone never read the next one

**How it showed.** A topic was deleted and created again, with as many partitions, under a librdkafka group of the classic protocol. In about one round of 150 the group then read nothing, for as long as it was watched,
and showed no trouble. Its log showed a rebalance between the deletion and the creation.

**Cause.** The leader asks for metadata in order to assign, hears that there is no such topic, and assigns nothing. It seems not to note that in what it compares later metadata with, so it never joins again.
That is the client's fault, but Weir often begins that rebalance, by [expelling a member](../recreated-topics.md) of the topic before.

**Fix.** At the leader's first heartbeat after any topic is created, the coordinator looks for one that a member subscribes to, that is new, and that nobody has. If there is one, the group rebalances.
New means created since the coordinator last looked, or at its first look since the member's fence, which is in the log already. So an assignor that leaves the topic out on purpose is asked once.
The first version of this [had four faults](looking-for-unread-topics.md).

**Test.** `a_group_rebalances_once_for_a_topic_that_was_missing_when_its_leader_assigned` and `test_a_librdkafka_group_that_rebalanced_while_its_topic_was_gone_reads_the_next`. The loop that showed it then had no stall in 248 rounds.

**Cost.** A group that waits for a topic rebalances as soon as that exists, and a client whose metadata is older may then ask for a second rebalance.
