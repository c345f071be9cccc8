# A restore that lost nothing repeated input

The developer of transactions noted it as a limit. Within three seals of a transaction, a restore took its group back by minutes, though every record was in the bucket.

**Cause.** A group's shard did not know where a transaction had written. It learned that all was sealed only by asking, and that knowledge had to be sealed in turn.

**Fix.** From cluster version 6 a partition's answer to a commit's marker says how far its log must be kept. The groups get their marker afterwards, with those places, and a restore compares them with the catalog.
Comparing the checkpoints was the first idea. But none of them lists a finished transaction's partitions, and replicas read their seeds at different times.

**Test.** `a_restore_that_has_all_of_a_transactions_records_keeps_its_offsets`. The simulator no longer excuses a group that goes back in its last restore.

**Cost.** Offsets count one commit later, and wait while one of their transaction's partitions has no leader. A classic producer's next transaction waits for that too.
