# A retry after a restore from a copy is stored twice

**How it shows.** An idempotent producer's batch is sealed, and `weir restore --skip-missing` keeps it. The producer sends it again after `weir resume`, and it is stored twice.

**Cause.** A stand-in checkpoint forgets its shard's producers, as the command says. Every shard that [keeps later records](an-object-that-one-partition-lacked.md) gets one.

**Still open.** No fix was built. A donor may remember batches that the restore gave up, and to answer their retries as duplicates would lose them, which is worse.
Its producers could be taken for just those partitions that end where the donor has them end.

**Test.** `test_a_retry_of_a_batch_that_the_restore_kept_is_stored_once` is expected to fail.
