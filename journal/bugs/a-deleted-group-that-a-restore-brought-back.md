# A restore undid a group's deletion, or a change of retention

**Found by** the developer who made [other deletions wait for the archive](what-a-disaster-undid-though-the-bucket-answered.md).

**How it showed.** Every disk was lost just after either request had been confirmed. The restored cluster had the group, or the former retention, although the bucket had been answering.

**Cause.** A change of settings was answered one PUT before the archive had it. A group reaches the bucket only in its shard's next checkpoint, which may be a whole `seal.interval` away.

**Fix.** Every change of a topic's settings waits for the archive. A longer retention counts too, since undoing it would delete records.
A request that has deleted, purged or brought back offsets asks each of its shards to seal, and waits for that. It does so once, at its end, and not for each group.
The wait is at the wire and watches the catalog, so it outlasts the shard's leader. A shard makes at most four such cuts a second, and fewer if its checkpoints are over 1 MB.

**Test.** `test_a_restore_undoes_no_confirmed_deletion_of_a_group_or_change_of_retention`.

**Cost.** These requests take up to four more round trips to the bucket, and up to 9 s as an outage begins. A script that deletes groups one by one deletes four a second on each shard.

**What is left.** These requests must work without the bucket, so after 9 s they are answered all the same.

## The wait refused the deletions behind it

An independent tester of this change found that librdkafka failed to delete 197 of 200 groups over a slow bucket. It sends one request for each group, all at once. Those behind the first lay for over a second, and were refused as late.
To excuse them would still have cost a seal each. So a request now stops waiting when another arrives behind it, and the last change waits for all. To give way only to other changes still left 168 groups.
The test is `of_deletions_that_are_sent_at_once_all_are_made_and_the_last_waits_for_the_bucket`.

The earlier answers of such a run then left before the bucket had them. [They are now held](holding-an-answer-for-the-bucket.md), which replaces this rule and the next.

## Nothing waited in the place of a change of settings

The next independent tester raised `retention.ms`, and created a topic 50 ms later on the same connection. Both were confirmed at once, and a restore brought the old retention back.
The version to wait for belonged to the request, and was dropped when that gave way. The connection now keeps it, so its next change can take up to 9 s.
The test is `a_creation_behind_a_change_of_settings_waits_for_the_bucket_in_its_place`.
