# A copy of the bucket that lacked one object

**How it showed.** Objects reach a replicated bucket in any order. If the last segment but one had not arrived, `weir restore` gave nothing. If a shard's last checkpoint had not, it succeeded, and that shard never started.

**Cause.** A replay could not stop at a gap, and a shard could start only from its newest checkpoint.

**Fix.** A plain restore now refuses if a checkpoint is missing, and names `--skip-missing`. That goes back to the last segment before a gap, or before a seal or fold whose objects are missing and were not released.

- The later segments are not deleted, since an old cluster that wakes must find the claim where it would write. The claim takes the segment after them, and a snapshot after that hides them from every replay. No format changes.
- Ids skip what those segments can have used. So do offsets, [if those tell of a disaster](what-a-restore-from-a-copy-gave-up.md). It refuses to give up more than 1,024 segments.
- Going back to where every shard's checkpoint is there would seldom work: each is deleted seconds after the next, and deletions are replicated too. So a missing one gets a *stand-in*.
  That has the partitions' ends from the catalog, and the groups from the newest checkpoint of the shard that a listing finds, since its seal may be what is missing. It has no producers.

**Test.** `test_one_object_of_the_last_second_does_not_cost_all_earlier_history`, and `crates/storage/archive/tests/archive/incomplete.rs`.

**Cost.** A plain restore reads the archive once more, and each shard's checkpoint. With `--skip-missing` it asks for one byte of every object since the last snapshot but one. All shards go back together, though only one may lack something.
