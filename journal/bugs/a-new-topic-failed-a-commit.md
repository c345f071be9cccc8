# A new topic that failed a commit in an old one

**Found by** the independent tester of clients.

**How it showed.** Whenever a topic was created that matched a KIP-848 member's pattern, its next synchronous commit could fail with STALE_MEMBER_EPOCH.

**Cause.** Any new topic moves the member's fence, and all requests of earlier epochs were then refused.

**Fix.** The coordinator keeps the member's last eight fences, and judges a commit by the one of its epoch.

**Tests.** `a_new_topic_fails_no_commit_in_a_partition_that_the_member_keeps`, `a_new_topic_fails_no_commit_that_also_crosses_a_change_of_coordinator`.

**Cost.** The last four are logged from cluster version 6. Until then, a commit that crosses both a new topic and a change of coordinator is still refused.
