# A damaged range that the leader had in memory was not sealed

**How it showed.** Behind an outage of the bucket, with large checkpoints, one bit of an unsealed entry changed on the only disk. The leader still had the records, but sealed 3 ranges of 9.

**Cause.** A seal needs its range's checkpoint. That had been [dropped](checkpoints-behind-a-backlog.md), and could be worked out again only from the damaged log.

**Fix.** A checkpoint that is dropped passes to the leader's tail if its range is there. It counts against the tail's memory, and goes with the range.

**Cost.** Behind such a backlog the tail holds fewer ranges. A checkpoint that a restart never encoded comes with the range when that is read back.

**Test.** `a_leader_seals_a_damaged_range_of_a_backlog_that_it_still_has_in_memory`.
