# The runbook for a full log stopped at the first broker

**How it showed.** With the bucket down and the log full, a broker was restarted with a larger `log.capacity`. `weir status --wait` never returned, though every replica was in sync.

**Cause.** Any trouble held it up, also the bucket's, which was the reason for the restart.

**Fix.** While no broker reaches the bucket, it passes the troubles that say that the bucket is unavailable or that sealing is behind. While the restarted broker reaches it, it passes logs that are full because [sealing is slow](an-upload-that-timed-out-at-the-gate.md). It prints them. While only others reach it, it passes nothing, so a wrong endpoint still stops a rollout at the first broker.

**Cost.** A wrong endpoint that is rolled out during an outage is not noticed until that ends. `--wait --check` waits until all is well, and a first start and an upgrade now use that.

**Test.** `test_the_runbook_for_a_full_log_buys_time`.
