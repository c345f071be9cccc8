# A member that was left revoking what it never had

**Found by** the independent tester of clients.

**How it showed.** A static librdkafka member restarted while one of its topics was deleted. For five minutes it was neither given nor relieved of any partition.

**Cause.** It had already said that it lacked the topic, and clients say what they own only when that changes. The coordinator waited for it to say so again.

**Fix.** The coordinator remembers which topics a member last reported, and does not wait for a deleted one that is not among them.
Believing an old report for live topics too was rejected: the member may be just taking the partition up, which would then have two owners.

**Tests.** `a_member_need_not_say_again_that_it_lacks_a_topic_which_was_deleted_as_it_restarted`.

**Cost.** A set of topic ids for each member, in the coordinator's memory.
