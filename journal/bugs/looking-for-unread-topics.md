# The look for unread topics could stop other users' groups, and missed some topics

**How it showed.** A review of [that look](a-rebalance-without-the-topic.md) found four faults, each shown by a test.

1. One user with a group of 3 MiB sent a heartbeat after each creation of a topic. No other group of that shard could then join, for many times as long as that had gone on.
2. A leader held a topic that had been created again, and committed nothing for it. Its assignor left another topic out. Every creation of any topic then rebalanced the group.
3. A librdkafka member that was not the leader still never read its topic again.
4. A topic that was created between the leader's metadata and its SyncGroup was not noticed.

**Cause.** The look was charged to the queue of costly requests, but a heartbeat waits for no turn, so the debt had no bound. It read only the leader's subscription.
And it took the topic's age from the fence, which stays behind a topic that was created again, and otherwise moves on at the SyncGroup.

**Fix.** It looks only while nobody waits and the queue has credit. It reads every member's subscription. A topic is new if it was created since the last look, and the fence serves only for the first.

**Test.** In that order: `heartbeats_between_creations_of_topics_keep_no_other_user_waiting`, `other_topics_bring_no_rebalance_while_the_leader_holds_one_that_was_created_again`,
`test_a_group_reads_a_recreated_topic_that_its_leader_does_not_subscribe_to` and `a_group_rebalances_for_a_topic_that_was_created_while_its_leader_assigned`.

**Cost.** A busy coordinator looks at a later heartbeat. The group of case 2 still rebalances once for each new coordinator.

**Case 4 again.** It was still missed if this coordinator had never looked at the group, as with every new group: the first look went by a fence that the SyncGroup had just moved.
Now the first join notes which topics exist, or the lowest fence if that is older. `a_topic_that_is_created_during_a_coordinators_first_assignment_is_noticed` shows it.
A new group whose assignor leaves such a topic out rebalances once more.

**Case 4 under the next coordinator.** That note was not in the log. If the coordinator also changed before the leader's next heartbeat, its successor had only the fence. Holding the fence back would expel members that were given the new topic.
From cluster version 4 the group's metadata has the note, as `next_topic`, and the next coordinator looks from there. That costs a few bytes, and no further write.
The tests are `a_topic_that_is_created_during_an_assignment_is_noticed_by_the_next_coordinator` and `no_later_coordinator_rebalances_for_that_topic_again`.
