# A start misread a log whose entries a repair had moved

**How it showed.** Once the simulator had reads that fail for a while, a restart called an entry damaged that the running broker could read, and no repair helped.

**Cause.** A repair that cannot find its place takes that of the entries which the checkpoint covers, so the rest move down. A start parsed the old frames as they came,
and went on in the new ones at an offset of the old. It reported damage where there was none, and put the old offsets into the sparse index.

**Fix.** If a frame writes over bytes that were already parsed, in a live range that has covered entries, the start reads that range again from the segment map.

**Test.** `a_start_finds_entries_that_a_repair_has_moved_down`.

**Cost.** Such a range is read twice at a start.
