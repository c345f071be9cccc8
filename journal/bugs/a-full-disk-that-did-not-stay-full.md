# A test's full disk did not stay full

**How it showed.** On an overloaded machine, `test_a_disk_that_is_filled_all_at_once_stops_no_broker_and_no_sealing` once waited in vain for the status to say
that 0 MiB were free. The brokers had said 13 MiB, and a second later 4. They went on writing their logs for seconds after that, and so looked at the disk again.

**Cause.** This is inferred: 23 tries with a slow filler did not bring it back. A log that finds the disk short, but not yet full, gives back segments that it does not need.
If it looked while the test was filling the disk, it can do so after the test has finished. Three segments are 4.5 MiB, so the status was most likely true.

**Fix.** While the test waits for the status and the metric, it takes whatever is freed. A figure that is stale or wrong still fails it.

**Test.** That one. It also passes when 4.5 MiB are freed on purpose after the first filling.

**Cost.** None.
