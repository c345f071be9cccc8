# After an outage of the bucket, a broker rewrote all its log's space twice an hour

**Who found it.** The independent tester of disks.

**How it showed.** A log grew to 400 MB during an outage, and was sealed. With one tiny record a second, the broker then wrote 400 MiB of filler in every round, for good.

**Cause.** Filler is put into the log as a stream and dropped at once. That marked its segments as holding dropped bytes, so each round found due all that the last had written over.

**It is still open.** We had dropped filler mark nothing, and the test took 178 steps for 43 segments, just as before. That was only one of three causes.
Filler goes through the active segment, so whatever else is written meanwhile lands in each segment in turn. Relocation carries the live checkpoints along, since it always clears a segment that is all but empty, and a trickle of records does the same.
Those copies must really be written over later. A cure has to clean a free segment without making it the active one, which [recovery's chain of manifests](the-last-places-of-erased-records.md) does not allow today.

**Test.** `a_quiet_log_writes_over_an_old_backlog_only_once`, which is expected to fail.
