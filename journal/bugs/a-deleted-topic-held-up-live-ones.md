# A deleted or unknown topic that held up live ones

**Found by** the tester who tried to break [the fix for offsets in deleted topics](no-offset-in-a-deleted-topic.md).

**How it showed.** A franz-go group stopped reading a live topic once another of its topics was deleted. And without the catalog's majority, any OffsetFetch that named an unknown topic failed as a whole.

**Cause.** franz-go goes on assigning a deleted topic, and repeats its whole OffsetFetch while one partition must wait. The barrier was sent for every group that had any offset, since even a topic that looked live could have been renamed.

**Fix.** A group that has members is given the offset itself, because their fences keep it out of a new topic of that name.
From version 6 a topic is renamed only once every shard has logged its deletion, so the barrier is needed only for a group with an offset in a deleted topic.

**Tests.** `test_a_deleted_topic_holds_up_no_member_of_a_group`, and `a_topic_gets_another_name_only_once_every_shard_has_logged_its_deletion`.

**Cost.** `undelete --as` waits while a shard that missed the deletion is down, as an undeletion under the topic's own name always did.
