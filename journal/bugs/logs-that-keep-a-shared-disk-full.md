# Logs that had filled a shared disk gave none of it back

**How it showed.** Three brokers shared a disk of 160 MiB through an outage of the bucket, and were restarted together. The disk then had 0 MiB free.
Once the bucket was back, producers went on and everything was sealed, but the disk stayed full, and the status said so for the 120 s that the test waits.

**Cause.** Each log leaves a sixteenth to others, but several that grow at the same moment can take that too, which was inferred and not seen. And a log gave nothing back while its disk was full (`Segments::kept`),
since whoever had filled it would take that as well. So each took the others for such a process.

**Fix.** On a full disk, a log gives back the sixteenth that it should have left, as far as it has more than it wants. It does so once (`FullDisk`).
The rest of what it does not need goes back only when the disk has had room for ten seconds. To give all of it at once would hand it to a process that really is taking all there is.

**Tests.** `an_empty_log_gives_back_some_of_a_shared_disk_that_the_logs_have_filled` and `a_drained_log_gives_back_a_full_disk_that_nobody_else_is_taking` failed before.
`whoever_takes_all_there_is_gets_only_a_sixteenth_of_the_log` holds the bound. `test_brokers_that_share_a_small_disk_ride_out_an_outage_of_the_bucket` met the bug now and then, and no longer excuses it.

**Cost.** Such a process gets a sixteenth of a log that had room to spare, rounded up to a segment, and another after each restart. One that pauses for ten seconds gets all that is spare, as one that fills a disk slowly always did.
