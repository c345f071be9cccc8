# A leader whose reads hung kept the lead

**Found by** the independent tester of disks.

**How it showed.** After a failover to it, nothing was sealed and no backlog could be read. The status did not name the disk.

**Cause.** Only writes were timed.

**Fix.** A leader's read-back counts the reads that return. After 10 s without one, the replica gives up the lead, avoids it and reports the disk, until a read returns. A deadline for the whole range would have deposed leaders with slow disks.

**Test.** `test_a_leader_whose_reads_hang_gives_way`.

**Cost.** None. Hung reads of a follower, or those for a follower that lags, are not timed. The test first waited for the seal too, but the ill broker's writes then stalled as well, and with a second broker dead that left no majority.
