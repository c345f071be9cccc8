# A move and a disaster forgot a partition's producers

**How it showed.** An idempotent batch was stored and sealed, its partition moved, and the cluster was restored. The batch's retry was then stored again, beyond the hole. The simulator's oracle excused it.

**Cause.** The producers travel through the catalog, which forgot them once the target had applied the arrival. They were then only in the target's unsealed log, and an idle target never sealed it.
A restore or a revival also dropped every move, with its producers.

**Fix.** The target cuts after an arrival, and tells the catalog only once that is sealed. A move that has been handed over outlives a restore and a revival, and arrives again in the new log.

**Test.** `tests/reshaping/test_retries_after_a_move.py`. The oracle now fails any run in which one cluster shows a batch at two offsets, unless an eviction explains it or the run began at an older version.

**Before version 4** it still happens. `weir-sim run --from 910118 --seeds 1 --wild meanwhile,revive,snipe` failed with "I2: batch 0 of producer 61441 was reordered".
At version 1, a partition was handed over to a shard that had lost its majority, and the revival dropped the move. A retry of the batch at offset 241 was then stored beyond the hole.
With only version 4's rule in `forget_lost_moves` switched on, the same run answered 241. That rule changes how the catalog's log is applied, so it has to wait for the upgrade.
The oracle excused the second copy when it was read, but not when it was acknowledged. Now it does, if the partition moved before version 4 and a hole lies between the later batch and the retry. That producer then stops.

**Cost.** Cluster version 4. A move is listed for one more seal, and the planner begins no other meanwhile. The partition takes records as early as before.
