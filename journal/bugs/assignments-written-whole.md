# A megabyte of CreateTopics filled every shard's log

**How it showed.** With the bucket down, a user created 450 topics with 2 KB of settings each, and then 400 bare ones. Three logs of 512 MiB were then 94% full, and other users' produces got 19.

**Cause.** Each creation gave every shard a new assignment, and each assignment was whole: every topic's id, the shard's partitions, and an outline of every topic that was not archived.
A DeleteRecords of one partition did the same to its shard. So a bound on outlines alone would not have been enough.

**Fix.** From cluster version 4, a leader's first assignment is whole, and each later one amends the one that it proposed before. Entries of one term are applied in order, so the ledger always has that one.
An amendment still waits until the whole would fit, which keeps the ledger within what a checkpoint has room for.
The ledger ends up as before, with every outline that a revival needs. A changed outline is sent whole, so it counts against [its user's share](putting-off-a-revocation.md) of the backlog.

**Tests.** `test_a_megabyte_of_creations_fills_nobodys_log`, `amendments_leave_a_ledger_as_whole_assignments_do`, `a_wide_topic_counts_against_its_user_as_each_shard_has_to_log_it`.

**Cost.** One field in the log. A leader keeps a copy of its last assignment, and compares the next with it.
