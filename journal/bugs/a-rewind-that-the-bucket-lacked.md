# A rewind was confirmed although the bucket lacked it

**Found by** the independent testers of the record of requests, and of disks.

**How it showed.** `weir group rewind` succeeded during an outage of the bucket. So did the repeat of a lower commit, at once, at the next coordinator. After a restore the group was at its old offset, and skipped its replay.

**Cause.** Rewinds shared the rule for deletions, which wait for no bucket that is known to be down. And only the leader that had taken a lower commit remembered that it was unsealed.
The command also reported success whenever it found the group where it should be, both in its own retry and when it was run again.

**Fix.** A commit that lowers a group gets REQUEST_TIMED_OUT unless it is sealed. Every replica notes such commits as it applies them, so each leader knows of those since the last seal, and no format changes.
The command confirms a rewind that it finds in force by committing the same offsets, which waits like any repeat.

**Cost.** During an outage a rewind is in force, but its command fails. So does every outsider's commit in that group, such as those of a consumer that uses `assign`, though they are in force too.

**What the independent tester of this fix found.** At first a higher commit was confirmed in an outage, to spare such consumers. But a tool's second try for an age names a later offset, so a restore could still undo a confirmed reset. That exemption is gone.
And the command's repeat failed for good if it named an age, or if some partition had been left alone. It now confirms the present offsets there too.

**Tests.** `test_no_rewind_succeeds_while_the_bucket_is_down_however_often_it_is_repeated` and `test_a_restore_keeps_a_rewind_that_has_just_been_answered`.
