# One new topic ended a large pattern group

**How it showed.** 64 members of KIP-848's protocol matched 2,000 topics. One more topic was created, and every member got error 81, which ends librdkafka.

**Cause.** New matches counted as a new subscription, which must fit in three quarters of the group's room. The members' partitions had taken the group beyond that.

**Fix.** Matches may take seven eighths. Beyond that, or if the log has no room for them or for a member's new partitions, no running member is refused for good (`consumer/shortage.rs`).
It is told to ask again, for 20 s the group takes no new matches, or gives out half as many partitions at a time, the oldest first, and `weir status` names the group. Matches that are gone still go at once.
Storing a pattern's matches once for the group would only move the limit, so that was not done.

**Tests.** `test_one_new_topic_ends_no_running_member_of_a_pattern_group`, `new_matches_that_do_not_fit_end_no_member_and_are_taken_in_once_there_is_room`.

**Cost.** A group that is out of room does not read its new topics until there is room.
