# A partition that was given out while its topic was deleted

**Found by** the independent tester of clients.

**How it showed.** A franz-go member that got a partition in the first seconds after a deletion never read it after the undeletion. The status said nothing of it, nor of any group with unread partitions.

**Cause.** franz-go drops a partition whose id stays unknown. The coordinator saw an owner, and so did nothing.

**Fix.** The coordinator notes which members are assigned a topic that does not exist, and puts them out when it is back. A new coordinator counts all that hold such a topic.
Putting out every holder was rejected, because one with no commit would lose its position. The coordinator also looks again after a rebalance for unread partitions, and names the group in the status if some are left.

**Tests.** `only_a_member_that_was_given_a_topic_while_it_was_deleted_starts_over_when_it_is_back`, and `the_status_names_a_group_whose_rebalance_left_partitions_unread`.

**Cost.** A group whose assignor leaves partitions out on purpose is named too. The note is not logged, so a coordinator that takes over just as the topic returns misses it.
