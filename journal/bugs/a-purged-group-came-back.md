# A purged group that came back with a topic

**Found by** the independent tester of leads.

**How it showed.** A topic was deleted, and its group was deleted and purged. When the topic was brought back, so was the group, and it skipped records.

**Cause.** A group's deletion took only its live offsets, and not those that were set aside with a topic.

**Fix.** The deletion takes both, also if the group has nothing else.

**Tests.** `a_deleted_group_does_not_come_back_with_a_topic_but_only_by_itself`.

**Cost.** Deleted offsets have one more index in memory. It waits for cluster version 6.
