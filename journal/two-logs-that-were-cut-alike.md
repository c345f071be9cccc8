# Two diverged logs that were cut alike are taken for one

**How it shows.** It was found by reading, and then by a test that joins one fork's catalog to the other's shard. The first had sealed offsets 0 and 1, and the second had acknowledged another record at 0.
Both had cut at the same index, in the same term. The shard took that history for its own, said nothing, and acknowledged a new record at offset 1. This is still open.

**Cause.** [A log knows its history](a-log-that-could-never-be-sealed.md) by the index and the term of its last cut. That is enough only while a term has one leader.

**What it takes.** A fork must have sealed. So a disk from when the cluster had one broker has run alone, against a bucket that did not know of the growth: an old copy, or one that was down while a cluster grew before cluster version 4.
Or else two disks were rolled back at once, or a vouch was false. And then both numbers must agree, which is likeliest in a cluster that is almost idle.

**What was tried.** The replica also compared each partition's end in that range with the catalog's. That cured the test, and 20 seeds of `--reshaping --wild meanwhile,wrecks` passed. It was not kept, for two reasons that were only read.
Forks that wrote equally many records still look alike. And the catalog's end is the partition's, not the range's: it is further on if the partition has since moved away and back.
A replica that applies that cut late would then call a sound log diverged, and take no records for good.

**What was tried next.** Each replica compared the last recorded range with what the catalog holds of *this shard*: where its seals end in each partition, the range's size, and its newest timestamps.
That changed no format, and told the forks apart unless their records agreed in number, size and time. It was taken out again, because it stopped a sound shard.
It took a ledger that ends before the shard's seals in some partition for a fork's. But [a restored one can](a-restored-partition-that-its-checkpoint-lacks.md), until it is resumed.
If a group committed before that, the seal raised the alarm, and the leader then never logged the resumption. The shard took no records, and its status advised a revival.
Leaving out partitions that have no unsealed records might cure that case, and was not tried: the comparison runs for every seal, any case that is overlooked stops a shard, and the fork is very rare.

**What a cure needs.** Each cut would carry a random number of its leader's, which the seal repeats. That changes the shard's log, its checkpoint, the catalog and the archive.

**Tests.** `nor_does_one_that_was_cut_at_the_same_index_and_term_as_the_fork`, which is expected to fail. With one more entry the same story passes: `a_log_that_was_cut_elsewhere_than_a_forks_history_takes_no_record`.
`a_shard_whose_checkpoint_lacks_a_restored_partition_is_not_taken_for_a_fork` fails with the second attempt, and passes without it.
