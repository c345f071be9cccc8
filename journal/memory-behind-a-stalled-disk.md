# A broker with a stalled disk outgrew its memory

**Found by** the independent tester of disks.

**How it showed.** With `memory` at 256 MiB it passed 400 MiB under load, and grew without end under a trickle.

**Cause.** Each of the leader's checkpoints joined the queue of writes, and each replica could queue 64 MiB of entries whatever `memory` was.

**Fix.** While its disk is stalled, a replica queues one checkpoint at most, and entries only up to its share of memory.

**Test.** `neither_checkpoints_nor_entries_pile_up_behind_a_stalled_disk`.

**Cost.** After a stall, the leader sends more entries again.
