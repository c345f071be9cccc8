# A backlog stopped draining after a damaged entry was repaired

**How it showed.** Behind an outage of the bucket, one bit of a sealed entry changed. The replica took that range's checkpoint from the bucket, as it should. It then sealed 3 ranges of 12, and no more.

**Cause.** [Checkpoints that are not kept](checkpoints-behind-a-backlog.md) are worked out from an earlier one and the log. One that comes from a peer or the bucket truncates the log,
but restores no replica that has applied more. So the shard went on starting from a checkpoint whose next entries were gone, for its uploads and for its readers.

**Fix.** In every turn the shard takes the log's own checkpoint as its first.

**Cost.** None.

**Test.** `a_backlog_drains_after_a_checkpoint_from_elsewhere_has_replaced_a_damaged_entry`.
