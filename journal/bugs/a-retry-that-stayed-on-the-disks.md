# A record that was sent twice stayed on the disks of a quiet shard

**Who found it.** The independent tester of disks.

**How it showed.** A leader died, and a producer sent its last batch again to the next one. The topic was sealed and purged, and six times `log.overwrite_within` later all three disks still had the record.

**Cause.** A retry is judged when its entry is applied, so its records are in the log whatever the verdict. But only a batch that was stored began the wait for a cut. Any refused batch did the same.

**Fix.** Every entry of batches begins that wait. It is a flag of its own, which only a leader reads, because the old one also decides whether a new term cuts the range, and replicas of two builds must agree on that.

We took it back at first, because `compaction_goes_on_through_rolling_restarts_over_a_slow_bucket` failed with it, for one seed of eight in each of three builds.
That was [a fault of compaction](rounds-that-waited-twice.md). With it cured, 48 seeds of 48 passed with this fix.

**Cost.** A shard that gets only retries or refused batches seals a checkpoint in each `seal.interval`.

**Test.** `a_batch_that_is_not_stored_is_cut_in_time_all_the_same_so_that_it_leaves_the_disks`.
