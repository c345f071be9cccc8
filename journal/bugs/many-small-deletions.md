# One user's small deletions purged another's offsets

**Who found it.** The independent tester of the operator's tools.

**How it showed.** One user's topic of 4,000 partitions was deleted, with the offsets of 120 groups. Another user then created and deleted 80,400 groups of one offset. The topic was undeleted, and 35 of its groups had no offset.

**Cause.** A shard keeps 80,000 deletions, within a limit of bytes. Whichever limit was passed, the user who had most bytes lost the oldest.

**Fix.** If the deletions are too many, the user who has most of them loses the oldest. Replicas apply this from their log, so it holds from cluster version 6.
Without logins all groups have one owner, and the oldest deletions go first.

**Cost.** A count for each user, in memory.

**Test.** `very_many_small_deletions_push_out_no_other_users_large_ones_from_version_6_on`, which also shows the loss by the rule of version 5.
