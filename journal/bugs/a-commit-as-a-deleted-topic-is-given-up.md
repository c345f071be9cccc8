# A member's last commit in a deleted topic was refused

**Found by** the independent tester of clients. The case without room was found by reading.

**How it showed.** After an undeletion, KIP-848 members read again all that followed their last commit before the deletion.
If their group had no room for [the places that the coordinator keeps](a-quiet-partition-through-an-undeletion.md), members on `latest` skipped records instead.

**Cause.** A member commits as it gives up a partition, and that commit was refused because the topic was unknown. A kept place is an offset, and so needs room.

**Fix.** A member's commit is taken in a deleted topic that it still owns, unless another topic has had the name since. It is held against the partition's end as any other, and is then set aside.
A commit by name first waits for the catalog, since the member may have read a namesake of which its coordinator has not heard.
And a member's own entry in the log notes when it first had to give up a deleted topic, which takes no room. Where a topic has come back since and the group has no offset, that member is told the log start.

**Tests.** `test_a_member_goes_on_from_what_it_committed_as_it_gave_up_a_deleted_topic`, `a_member_commits_in_a_deleted_topic_until_it_has_given_that_up`, `a_member_whose_group_has_no_room_for_its_place_reads_an_undeleted_topic_from_the_start`.

**Cost.** Both wait for cluster version 6. A group without room can store no new offset, so it reads those partitions from their start.
