# What a restore from a copy gave up

**How it showed.** Three ways, all with `--skip-missing`.

- If the late segment was the one with a `Resume` or a `Revive`, the new cluster made the same hole again, and gave out offsets that had been acknowledged. If that segment had arrived and an earlier one had not, nothing was restored.
- If an object's deletion reached the copy before the segment that released it, the object passed for late. Every topic lost all that was sealed since it was written.
- Going back to before a raised log start brought back records whose objects were gone, and readers stuck there.

**Cause.** It knew of a disaster only by its command, and of a deletion only by its segment.

**Fix.** Later segments show a disaster by their generation, versions and incarnations. Each is now skipped once more, in offsets, epochs and ids, and none is refused. Log starts are taken from every segment that can be read.
A missing object passes for deleted if its partition's first one is missing too, or if it had under 15 minutes left of its retention (`archive/late_objects.rs`).

**Test.** `no_offset_epoch_or_id_is_used_again_whichever_segment_after_a_disaster_is_late`, and the four that follow it in `crates/storage/archive/tests/archive/incomplete.rs`.

**Cost.** After such a disaster the restored cluster shows its holes before it is resumed. A partition whose very first object is late begins after it, and the restore says how many did.

A disaster of which no segment at all has arrived is [another matter](a-copy-older-than-a-revival.md).

**Older objects.** One that is missing from before the last snapshot but one is not late but lost, and the segments to go back by are pruned. The restore keeps every other record, and `weir verify` names that object, as P2 says.
