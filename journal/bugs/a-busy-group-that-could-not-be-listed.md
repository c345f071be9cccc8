# A busy exactly-once group could hardly ever be listed

**Found by** the independent tester of groups.

**How it showed.** With 48 copiers in one group and no fault, 97 to 99 of 100 requests for its offsets got COORDINATOR_LOAD_IN_PROGRESS. Kafka answered them all.

**Cause.** [An earlier fix](an-old-offset-after-a-commit.md) refused a read while any committed transaction's marker had yet to reach the group. Every transaction is in that state for two rounds.

**Fix.** The read waits for just those transactions, and not for ones that commit later. It is refused only if they have not ended within the second that a commit may wait too.
To answer with the pending offsets would need no wait. But it would show an offset before its output can be read.

**Cost.** While an output's partition has no leader, such a read takes a second to be refused.

**Test.** `a_groups_offsets_are_given_however_soon_after_a_commit_they_are_asked_for`.
