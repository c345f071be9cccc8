# The status said "All is well" while no broker reached the bucket

**Found by** the independent tester who ran a cluster by the manual for a week.

**How it showed.** During an outage of the bucket, a cut caused elections. `weir status --wait --check` then succeeded, although nothing had been sealed. An idle cluster did the same.

**Cause.** The only trouble was a leader's failed upload, and a new or idle leader has had none.

**Fix.** The command and the status page call a cluster well only if some broker reaches the bucket, which every status already says. So it works against older brokers too, and a rolling restart is decided as before.

**What is left.** The same tester saw the status silent about a disk with 8 MiB free and empty logs. The planner moves replicas by that very sentence, so it cannot simply be said sooner. That is a known issue.

**Test.** `test_status_check_fails_while_no_broker_reaches_the_bucket_though_no_seal_has_failed`.
