# A retry after a restore from a copy is stored twice

**How it showed.** An idempotent producer's batch was sealed, and `weir restore --skip-missing` kept it. The producer sent it again after `weir resume`, and it was stored twice.

**Cause.** A stand-in checkpoint forgot its shard's producers. Every shard that [keeps later records](an-object-that-one-partition-lacked.md) gets one.

**Fix.** The stand-in takes its donor's producers. But a donor may remember batches that the restore gave up, and to answer their retries as duplicates would lose them.
So each producer's row goes back to its last batch that lies below the partition's sealed end and in no hole. No offset is used twice, so such a batch is the very one that was restored.
The resumption's hole then leaves those rows good only for retries, as after any restore.

**Tests.** `test_a_retry_of_a_batch_that_the_restore_kept_is_stored_once`, `test_a_retry_of_a_batch_that_the_restore_gave_up_is_stored`, `a_retry_is_a_duplicate_just_if_the_restore_kept_its_batch` and `a_stand_in_keeps_no_batch_that_an_earlier_revival_lost`.

**Cost.** A stand-in is as large as other checkpoints. No format changes.

## A batch that no checkpoint in the copy knows

**Cause.** A donor that is older than a batch knows nothing of it, and there may be no donor at all. Nor does one from after its partition moved away, if the restore gives that move up.
To give up every record that is newer than the donor would cure that, but lose records that have arrived, which is worse.

**Fix.** A sealed batch has its producer, its sequence and its leader epoch, and its fingerprint can be computed again. So the restore reads each partition from where the donor ends, and adds to the rows (`archive/recall.rs`).
Only restored batches are read, so no lost one passes for a duplicate. A stored gap marks its producer as one whose sends overlap, as it did when it was judged.
So does a batch of KafkaJS whose predecessor was not read, since it may follow a gap. At first it did not, and [like records under its numbers](kafkajs-reuses-acknowledged-numbers.md) were acknowledged and not stored:
`like_records_of_kafkajs_are_no_retry_if_the_batch_before_a_gap_was_not_read`. Such a producer's true retry is stored twice, as it was before. The two look the same, and that does less harm.
Every other batch of KafkaJS that is recalled is in doubt, as one is that a new leader stored, since no record says how new its leader was. Otherwise like records under its numbers would be acknowledged and not stored:
`a_recalled_batch_of_kafkajs_is_not_acknowledged_again`. Its true retry is then refused too.
At first that missed KafkaJS with an id from before cluster version 4, which says nothing of its client. So every recalled batch is marked, and only KafkaJS's rule reads the mark:
`a_recalled_batch_with_an_id_from_before_version_4_is_acknowledged_again_but_not_to_kafkajs`.

It does not read ninety days. A shard expects retries for ten minutes, so it stops ten minutes before the partition's newest record. Producers choose those times, so it reads at least the partition's last 64 ranges, and at most 1,024.
An object that is lost is passed over.

It keeps the latest 500,000 pairs of producer and partition, or as many as the donor has. At first it kept all, so three million took 900 MB in the restore, and as much in the restored broker, which had needed 280:
`of_a_flood_of_producers_only_the_latest_are_recalled`.

**Tests.** `test_a_retry_of_a_batch_that_the_restore_kept_is_stored_once`, the one after it, `batches_that_the_donor_does_not_know_are_recalled_from_the_records` and those after that, and `crates/storage/archive/tests/archive/recall.rs`.

**Cost.** The restore takes longer, after its claim. With a donor that is a seal or two old, it reads those ranges. With none, it reads ten minutes of the shard, 32 extents at a time, and inflates the idempotent batches on one thread.
From a local bucket, 327 MB that inflated to 1 GB took 1.9 s. So at 300 MB/s on nine shards, by reckoning, each such shard adds 20 GB and two minutes or more.
As many extents as that, 36,000 of 444 partitions, took 126 s from a bucket whose median latency was 30 ms. Shards are read in turn, so nine without any checkpoint take about twenty minutes. No format changes.

## A batch that lies beyond what is recalled

**How it shows.** A van sends a record that is dated an hour ago, and never hears the answer. Seventy more ranges are sealed, and a copy with no checkpoint is restored. The van's retry is stored twice.
`test_a_retry_is_stored_once_however_far_back_its_batch_lies_in_a_copy_with_no_checkpoint` is expected to fail.

**Cause.** The index dates an extent only by its records, so that batch seems too old to be retried. The bounds of 1,024 ranges and of 500,000 pairs do the same to records of any date.

**Still open.** A restore that reads every range was built. It passes that test, and fails `with_no_checkpoint_it_reads_the_last_ten_minutes_but_not_all_history`.
At two minutes for each ten of a shard, ninety days would keep the cluster down for eighteen days a shard. Always to read 1,024 ranges would only move the limit, at about half an hour for each busy shard.
Nor can the retry be refused: to a shard that has not read its batch it looks like that of a lost one, which must be stored.
