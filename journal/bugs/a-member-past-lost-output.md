# A running copier skipped the input whose output a disaster had lost

**Who found it.** The independent testers of clients, with Spring and a restore, and of the record, with librdkafka and a revival.

**How it showed.** The group went back, but its member kept its position. Its next transaction committed an offset beyond the lost output.

**Cause.** A disaster fenced producers, so that their processes would start again. But the position is the consumer's. Spring makes a new producer by itself, and a standby's had never been fenced.

**Fix.** The ledger marks the members of each group that goes back or has offsets pending. A shard that has lost its own end cannot know which groups those are, and marks all.
A transaction's offsets are refused for a marked member, which is put out, and so asks where its group is. The mark goes with the member.
To put all members out at once would also have made every plain consumer rebalance after a restore.

**What remains.** A consumer that assigns itself partitions is no member, and no answer makes it drop its position. Only its producer is fenced.

**Cost.** A field of version 6, and one aborted transaction for each marked copier.

**Tests.** `a_member_is_put_out_by_its_next_transaction_but_not_by_a_plain_commit` and its neighbour, and `test_a_member_that_lives_through_a_restore_commits_nothing_past_the_lost_output`.

**A tester of this fix** found two holes. A transaction that names no member got through at its second try, so those are now refused until the emptied group has a member again, or a session has passed. One that is retried after that still passes.
And Spring drops what it has polled when its producer is fenced, even if nothing is lost. So a shard that has any transactions now marks all its members. One that has none learns of the disaster too late to tell which members are old.
