# Restarts over a slow bucket stopped all sealing

**Who found it.** The independent tester who looked into a stall under load.

**How it showed.** With a p99 of 2 s at the bucket, two rolling restarts stopped sealing for minutes, and the logs filled.

**Cause.** Maintenance began anew whenever any broker started. It then read from every object of every unarchived seal, sixteen at a time and in order, which was far slower than the uploads.

**Fix.** One listing finds a seal's objects, and 64 of those run in any order. Maintenance stands still while its broker looks for a new marker, and keeps its progress.

**Cost.** Nothing.

**Tests.** `test_sealing_goes_on_through_restarts_over_a_slow_bucket`, `a_new_leader_reads_no_object_of_the_seals_that_it_inherits`.
