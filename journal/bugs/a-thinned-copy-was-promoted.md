# A copy that Weir's retention had thinned was promoted

**Found by** the independent tester of links.

**How it showed.** The source's retention went from 7 to 90 days. Kafka had 101 records and Weir had one, and the promotion succeeded. A lagging group also missed a tombstone, and one just below the source's start skipped 90 records.

**Cause.** Weir expires by the batch within seconds, and Kafka by the segment. The two starts were compared only if a group's offset lay between them.

**Fix.** A linked topic does not expire, and its tombstones do not age. That is up to the broker that proposes, so it needs no cluster version. The link follows the source's start under every policy, where it used to need `delete`, and a promotion refuses unless that has been done.
A copy that begins after a record which the retention keeps is refused, unless `--accept-deleted-records` is given. That finds the copies that an older build has thinned.

**A wrong guess.** That alone would have made things worse for a lagging group. The promotion would succeed, and retention would overtake the group a second later. So the check asks where the retention is about to put the start: by a search by time at the source, and by weighing the group's backlog against `retention.bytes`. A group with no offset in one partition of its topic counts as at the start there.

The tester of this fix then showed that the source's search is not enough. It stops at a young marker, which the copy lacks, so a group lost 80 of 90 records. A promotion now searches the copy too (`test_a_group_is_not_overtaken_behind_a_young_record_that_was_aborted`).

**Left as it was.** A linked topic is still compacted, since a deadline of erasure holds for it too. If the source goes from `compact` back to `delete` before its own cleaner has run, the copy lacks superseded records that the source has.

**Tests.** `test_a_linked_topic_keeps_what_its_source_keeps_past_its_retention`, `test_a_linked_topic_keeps_its_tombstones_for_their_whole_time_after_its_promotion`, `test_a_copy_that_lacks_the_sources_first_records_is_promoted_only_if_that_is_accepted` and `test_a_trim_is_followed_whatever_the_topics_policy_is`.

**Cost.** A copy whose link has stopped keeps its records until it is promoted or deleted.
