# Logs that have filled a shared disk give none of it back

**How it shows.** Three brokers shared a disk of 160 MiB through an outage of the bucket, and were restarted together. The disk then had 0 MiB free.
Once the bucket was back, producers went on and everything was sealed, but the disk stayed full, and the status said so for the 120 s that the test waits. This is still open.

**Cause.** Each log leaves a sixteenth to others, but several that grow at the same moment can take that too, which was inferred and not seen. And a log gives nothing back while its disk is full (`Segments::kept`),
since whoever has filled it would take that as well. So each takes the others for such a process. That rule is older than cluster version 4.

**What was tried.** No cure was. Giving segments back to a full disk would weaken what lets a log go on sealing when another process takes all there is.

**Tests.** `an_empty_log_gives_back_some_of_a_shared_disk_that_the_logs_have_filled` is expected to fail. `test_brokers_that_share_a_small_disk_ride_out_an_outage_of_the_bucket` meets it now and then. That outcome alone is expected to fail, and the records are checked all the same.
