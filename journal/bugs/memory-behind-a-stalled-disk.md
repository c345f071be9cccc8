# A broker with a stalled disk outgrew its memory

**Found by** the independent tester of disks.

**How it showed.** With `memory` at 256 MiB it passed 400 MiB under load, and grew without end under a trickle.

**Cause.** Each seal's checkpoint joined the queue of writes, and each replica could queue 64 MiB of entries whatever `memory` was.

**Fix.** While its disk is stalled, a replica queues one checkpoint at most, and entries only up to its share of memory. The first attempt held back only the leader's checkpoints, and the memory grew as before, because a follower also truncates its log by itself.

**Test.** `neither_checkpoints_nor_entries_pile_up_behind_a_stalled_disk` and `a_truncation_waits_while_the_last_one_is_behind_a_stalled_disk`.

**Cost.** After a stall, the leader sends more entries again.
