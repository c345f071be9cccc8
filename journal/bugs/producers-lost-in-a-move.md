# A move and a disaster forgot a partition's producers

**How it showed.** An idempotent batch was stored and sealed, its partition moved, and the cluster was restored. The batch's retry was then stored again, beyond the hole. The simulator's oracle excused it.

**Cause.** The producers travel through the catalog, which forgot them once the target had applied the arrival. They were then only in the target's unsealed log, and an idle target never sealed it.
A restore or a revival also dropped every move, with its producers.

**Fix.** The target cuts after an arrival, and tells the catalog only once that is sealed. A move that has been handed over outlives a restore and a revival, and arrives again in the new log.

**Test.** `tests/reshaping/test_moves.py`. The oracle now fails any run in which one cluster shows a batch at two offsets, unless an eviction explains it or the run began at an older version.

**Cost.** Cluster version 4. A move is listed for one more seal, and the planner begins no other meanwhile. The partition takes records as early as before.

## Before version 4

**How it showed.** `weir-sim run --from 910118 --seeds 1 --wild meanwhile,revive,snipe` failed with "I2: batch 0 of producer 61441 was reordered".
At version 1, a partition was handed over to a shard that had lost its majority, and the revival dropped the move. A retry of the batch at offset 241 was then stored beyond the hole.

**Cause.** To keep the move changes how the catalog's log is applied, so that rule has to wait for the upgrade.

**Fix.** Two things need no new rule. The target now seals an arrival before it reports it at every version, since that is only a cut and a later command.
And a survivor puts the producers of each move that is handed over into the last checkpoint that it seals (`arrivals_at_risk` in the catalog, and `shard/salvage.rs`).
If its log leaves no uncertain range, it seals an empty one for that, from the shard's newest checkpoint. Any build begins the next incarnation from that.

**Test.** `tests/reshaping/test_retries_after_an_early_move.py`.

**Cost.** No format changes. A move is listed for one more seal before version 4 too, and such a revival takes one more upload, and perhaps a download.

**Still open.** A restore between the hand-over and the target's seal forgets the producers. `test_so_is_it_if_the_cluster_is_restored_in_the_middle_of_that_move` is expected to fail.
So does a revival on a broker of an earlier build, and any disaster before the next seal of a target that such a broker leads. Nothing in this build can change what those do.
So can [a `Revive` that is held up on its way](a-revival-that-a-move-overtook.md).
The simulator's oracle excuses a retry beyond a hole only if its partition moved before version 4 and the cluster was then restored. It no longer does after a revival.

| for the restore | against |
|---|---|
| Keep the move. | Every build replays the claim, and an earlier one would get another catalog from it. |
| Seal the arrival just before the claim. | That writes commands in the name of a cluster that may still run, and is not fenced yet. |
| Write a stand-in and a snapshot after the claim, as `--skip-missing` does. | It was built and taken out again, as told below. |
| Let every such claim finish the upgrade. | An upgrade can be rolled back until `weir upgrade finish`, and a plain restore must not end that. |
| Begin no move before version 4. | An earlier build still begins them, and its bucket is what this one may have to restore. And an upgrade may stay unfinished for any time, in which `weir move` would fail, and added shards would get no partitions. |
| Refuse the restore. | The bucket alone must always do for a plain restore, and only `--skip-missing` would be left, which ends the way back. |
| Refuse the retry. | The ledger must judge as earlier builds do, and they store sequence 0 of an unknown producer. |

**The attempt.** After its claim, the restore uploaded a copy of the target's checkpoint with the arrivals in it, and then a snapshot that named the copy.
That passed the test, also over a second restore by either build. It did nothing for a target that had never sealed, or if the restore was interrupted between its claim and the snapshot.

It also made a bug of its own. A rival restore that reads the archive just before that snapshot, and claims the next segment, goes on with the original checkpoint.
Its cluster deletes the copy as an orphan, while the newest snapshot still names it. Until that shard seals again, `weir verify` fails, and the bucket lacks a checkpoint that a plain restore needs.
That came in 13 of 258 races between two restores that began up to 0.9 s apart. By reading, the loss of that one snapshot does the same, the other way round.
A plain restore must give just what a replay of its claim gives, so the attempt was taken out.
