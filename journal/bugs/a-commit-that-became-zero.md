# A commit that became 0 after an undeletion

**Found by** the independent tester of clients.

**How it showed.** A group had no offset yet in a topic that was deleted and undeleted. Its first commit was stored as 0. It then read the whole history, or, where 0 was out of range, jumped to the end and skipped records.

**Cause.** Every undeleted topic counted as a new one, in case its name had meant another meanwhile. A commit beyond a member's fence is replaced by 0, which suits only a young topic.

**Fix.** A deleted topic remembers since when it has been its name's only holder. It forgets that when a namesake is deleted, which must happen before it can have the name again.
It also forgets at a restore and at a revival of the catalog, since a lost command may have made a namesake. The fence goes by that, and a commit that is still in doubt is replaced by the log start.

**Rejected.** Looking for a namesake among the deleted topics at the undeletion needs no new field, but misses one that was purged.

**Tests.** `an_undeleted_topic_is_new_to_clients_only_after_a_namesake_or_under_another_name`, and `a_commit_that_is_in_doubt_leaves_the_group_at_an_offset_that_can_be_read`.

**Cost.** The catalog stores one more field, so the first part waits for cluster version 6. A deletion looks at every deleted topic.
