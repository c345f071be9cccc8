# A fenced producer's flood caused elections

**Who found it.** The independent tester of guards.

**How it showed.** Small produces at a fenced epoch, on 100 connections for 4 s, caused elections and took over a gigabyte.

**Cause.** Each waited at the gate with a question of its own, which the coordinator logged. The line had no bound, and each answer walked it.

**Fix.** At most 32 writes of one producer wait there, and 1,024 of one user, or fewer if they are wide. The rest are refused at once, retriably.

**Cost.** A user with over a thousand transactions that begin at one shard at the same moment sees retries.

**Test.** `a_flood_waits_only_in_part_and_leaves_room_for_its_successor_and_for_other_users`.
