# A retry after a restore from a copy is stored twice

**How it showed.** An idempotent producer's batch was sealed, and `weir restore --skip-missing` kept it. The producer sent it again after `weir resume`, and it was stored twice.

**Cause.** A stand-in checkpoint forgot its shard's producers. Every shard that [keeps later records](an-object-that-one-partition-lacked.md) gets one.

**Fix.** The stand-in takes its donor's producers. But a donor may remember batches that the restore gave up, and to answer their retries as duplicates would lose them.
So each producer's row goes back to its last batch that lies below the partition's sealed end and in no hole. No offset is used twice, so such a batch is the very one that was restored.
The resumption's hole then leaves those rows good only for retries, as after any restore.

**Tests.** `test_a_retry_of_a_batch_that_the_restore_kept_is_stored_once`, `test_a_retry_of_a_batch_that_the_restore_gave_up_is_stored`, `a_retry_is_a_duplicate_just_if_the_restore_kept_its_batch` and `nor_is_a_batch_kept_that_an_earlier_revival_lost`.

**Cost.** A stand-in is as large as other checkpoints. No format changes.

**Still open.** A donor that is older than a batch knows nothing of it, and there may be no donor at all: `test_so_is_one_of_a_batch_that_is_newer_than_every_checkpoint_in_the_copy` is expected to fail.
By reading, neither does one from after its partition moved away, if the restore gives that move up.
To give up every record that is newer than the donor would cure that, but lose records that have arrived, which is worse.
