# A quiet partition lost its place through an undeletion

**Found by** the independent tester of clients.

**How it showed.** A KIP-848 member on `latest` ran while its topic was deleted for 8 s. In partitions where it had never committed, it skipped what was written just after the undeletion.

**Cause.** The coordinator revokes a deleted topic's partitions, so the member forgot its positions and began again at the end.

**Fix.** Before such a revocation, the coordinator stores the log start for each of those partitions that has no offset, and sets it aside with the others.
The partition's end was rejected, since a member that lags and has not committed would skip records. Keeping the assignment was rejected, since members would fetch a deleted topic for a day.
The tester of the fixes found that retention could pass the stored number. So from cluster version 6 it is a mark that stands for wherever the partition starts.

**Tests.** `the_place_that_is_kept_in_a_deleted_topic_follows_its_log_start`, `a_partition_that_is_revoked_for_its_topics_deletion_has_an_offset_when_that_is_back`.

**Cost.** The group reads such a partition from its start, even records from before it began. The offsets take room, and a group that has none left does not get them.
