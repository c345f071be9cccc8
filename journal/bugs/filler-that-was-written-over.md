# After an outage of the bucket, a broker rewrote all its log's space twice an hour

**Who found it.** The independent tester of disks.

**How it showed.** A log grew to 400 MB during an outage, and was sealed. With one tiny record a second, the broker then wrote 400 MiB of filler in every round, for good.

**Cause.** Filler is put into the log as a stream and dropped at once. That marked its segments as holding dropped bytes, so each round found due all that the last had written over.

**Fix.** Dropping filler marks nothing.

**What is left.** The first round after a start still writes over every segment that is not blank, since nothing stored says which are clean.

**Test.** `a_quiet_log_writes_over_an_old_backlog_only_once`.
