# A commit in a deleted topic held up its group

**Found by** the independent tester of clients.

**How it showed.** A busy Java member of a KIP-848 group read nothing after its topic was deleted and created again. Kafka 4.4 showed the same.

**Cause.** The member commits by the old id before it gives the partition up, and retries UNKNOWN_TOPIC_ID until its rebalance timeout.

**Fix.** On a connection that has carried such a member's heartbeat, a commit for an id that is known to be deleted or renamed gets UNKNOWN_MEMBER_ID. Classic members and tools get UNKNOWN_TOPIC_ID as before.

**Tests.** `test_a_members_commit_in_a_deleted_topic_gets_an_answer_that_it_does_not_retry`.

**Cost.** A synchronous commit in a deleted topic fails at once, even if the topic would have been back before its timeout.
