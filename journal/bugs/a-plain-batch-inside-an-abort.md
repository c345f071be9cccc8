# `weir consume` dropped a plain batch inside an abort

**How it showed.** The independent tester of leads found it. A batch that was in no transaction, but had the id of a producer whose transaction was aborted around it, was left out.

**Cause.** `drop_aborted` went by the producer id alone.

**Fix.** It drops only batches that are marked as transactional.

**Test.** `an_abort_takes_no_plain_batch_of_its_producer`

**Cost.** None.
