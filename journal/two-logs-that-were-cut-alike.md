# Two diverged logs that were cut alike were taken for one

**How it showed.** It was found by reading, and then by a test that joins one fork's catalog to the other's shard. The first had sealed offsets 0 and 1, and the second had acknowledged another record at 0.
Both had cut at the same index, in the same term. The shard took that history for its own, said nothing, and acknowledged a new record at offset 1.

**Cause.** [A log knew its history](a-log-that-could-never-be-sealed.md) by the index and the term of its last cut. That is enough only while a term has one leader.

**What it takes.** A fork must have sealed. So a disk from when the cluster had one broker has run alone, against a bucket that did not know of the growth: an old copy, or one that was down while a cluster grew before cluster version 4.
Or else two disks were rolled back at once, or a vouch was false. And then both numbers must agree, which is likeliest in a cluster that is almost idle.

**Fix.** Before it drops the last recorded range, each replica compares its own with what the catalog already holds. If anything differs, the log has diverged: it takes no records, drops nothing, seals nothing, and says so.

| the catalog has | the log must have |
|---|---|
| where this shard's seals end in each partition | that end, if the range has records of the partition, and otherwise no earlier one |
| the size of the range's batches | the same |
| each partition's newest timestamp in the range | the same |

Partitions of deleted topics are left out. No format changes, so this works at every cluster version.

**What was not kept.** A first attempt compared with the partition's sealed end. That is further on if the partition has since moved away and back, and a replica that applied the cut late would have called a sound log diverged.
The end of what *this shard* has sealed moves only with its own next seal.
A random number in each cut would be exact, but would change the log, the checkpoint, the catalog and the archive. And a fork from before cluster version 4, which is the likelier kind, would not carry it.

**Still open.**
- Records that agree in number, size and newest timestamp, in every partition, are taken for the same. So are ranges that differ only in their groups' offsets.
- Once the range is folded or swept, only the ends are compared. Every 64th range is folded soon after it is recorded.
- A replica that takes the bucket's checkpoint before it has applied the cut compares nothing. It does that if its log is damaged, or if after a restart the bucket is quicker than its disk. This was only read.

**Tests.** `nor_does_one_that_was_cut_at_the_same_index_and_term_as_the_fork`, the two after it, and `a_log_with_more_or_fewer_records_disagrees_even_after_a_fold`.
Against a false alarm: `a_sound_log_agrees_while_its_partition_moves_away_and_back` and `a_sound_log_agrees_after_a_fold_and_after_a_deleted_topic_is_swept`.
`nor_does_one_whose_fork_sealed_records_that_differ_only_in_content` is expected to fail.

**Cost.** Each replica looks once at the catalog's holdings and the range's extents for each seal. That was not measured.
