# A leader whose reads hung kept the lead

**Found by** the independent tester of disks.

**How it showed.** After a failover to it, nothing was sealed and no backlog could be read. The status did not name the disk.

**Cause.** Only writes were timed.

**Fix.** A leader's read-back counts the reads that return. After 10 s without one, the replica gives up the lead, avoids it and reports the disk, until a read returns. A deadline for the whole range would have deposed leaders with slow disks.

**Test.** `test_a_leader_whose_reads_hang_gives_way`.

**Cost.** None. Hung reads of a follower, or those for a follower that lags, are not timed. The test first waited for the seal too, but the ill broker's writes then stalled as well, and with a second broker dead that left no majority.

## Its writes waited for a read too

**Cause.** Between writes, the thread that writes empties sparse segments and merges short live ranges. Both read the disk.

**Fix.** Those reads are made on another thread (`wal/disk/errands.rs`). The writer waits half a second for one, and otherwise puts that work off until the read has returned.
The wait doubles each time that it runs out, so a disk that is merely slow is still tidied.

**Test.** `test_a_shard_seals_though_its_majority_needs_a_broker_whose_reads_hang`.

**Cost.** A thread is started for each such read, which was not measured.

**What is left,** by reading. A write still waits for a read that it needs: once the log has no free segment, or when a new leader overwrites uncommitted entries.

**A second reading found no cure, and none was built.** A segment is freed by copying what is live in it, such as the catalog's entries and the checkpoints. Each way to do that without a read fails:

| way | why not |
|---|---|
| Keep those bytes in memory | What is live can be the whole log, as when the bucket is down. |
| Make more segments | That breaks `log.capacity`, and only puts off the stop until the disk is full. |
| Drop them, and fetch them from a peer | The third replica is gone, so for a while acknowledged entries would be on one disk only. |

A disk that cannot be read has failed, so two of that shard's three replicas have. It goes on once reads return. `test_a_shard_goes_on_though_a_broker_whose_reads_hang_has_used_every_segment` is expected to fail.
