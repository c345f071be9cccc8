# Eras: the operator numbers each restore from a copy

**The problem.** A copy of the bucket may have no trace of the lost cluster's last revivals and restores. Two restores from identical copies choose identical numbers, so nothing inside the bucket can keep them apart.
Cluster version 4 skipped seven unseen disasters, counted those that it could see, and skipped by the clock too. That reused offsets if a second restore came within 18 minutes of a revival, and lowered leader epochs for 25 days.
The restored cluster also went on in the same row of archive segments. When replication caught up, the lost cluster's segments landed in its way: it sealed nothing, and could not be restored again.

| option | result |
|---|---|
| Skip further, by count or by clock | Any constant is too small after that many disasters, and each restore multiplies the last one's skip. |
| Reserve numbers in the bucket | Identical copies hold identical reservations. |
| Draw the band at random | Offsets and epochs must rise, not only differ. |
| The operator gives a number | Chosen. It is the one fact that can live outside the bucket. A wrong number still reuses offsets. |

**Fifteen eras, not 32.** Version 4 clamped its clock at the year 2060, where it had used half of the 2⁵³ offsets that JavaScript can count, and half of the 2³⁸ producer ids that can have an owner.
Era 0 must hold that, and one of its restores from a copy skipped 9 × 2²⁹ producer ids on top. With 32 bands that slack would be 8 × 2²⁹, and a band would hold seven restores. With 16 it holds 15.
The table of bands is in `crates/core/catalog/src/era.rs`.

**No new layout.** A folder for each era was the first idea. An earlier build would not have seen it, would have restored the old archive, and would have deleted the new records as orphans.
Instead, segment numbers have bands too. The newest snapshot in the one folder is then always the new era's, which an earlier build refuses by its version. Late segments have lower numbers, and nothing reads them.
The generation has a band as well, so the era needs no field, and late objects of any earlier era are orphans.

**Two snapshots begin an era.** With one, the spare would have been an earlier era's, possibly one that arrived late.
Its first segment is written before both. In the other order, 2 of 200 seeds of `weir-sim run --backed-up` copied a snapshot without it.

**A forgotten `--era`.** A cluster notes its bucket's name and prefix under `archive/home/`, and a plain restore refuses any other. The endpoint is left out, since one bucket has several.

**A prefix that is founded again.** A new cluster's archive keys end in its id, but for the first segment, which says whose the archive is. To skip strangers' segments in a replay would have saved the restore, but not the sealing once it reached that number.

**Exhaustion.** A revival, a restore, a new topic or a block of producer ids is refused if it would reach the next band. The status warns three disasters earlier, when a clean stop and a restore still lose nothing.
A command that raises the era of a running cluster would avoid that stop. It was not built, since it takes 13 restores or revivals of the catalog in one era to need it.

**What went.** The skip by the clock, the count of unseen disasters, and the reckoning of revivals and moves in unread segments.
A claim from a copy is no longer replayed. So a bucket of version 4 that has lost the snapshot after such a claim, and has no later one, now goes back to that claim.

**What is left.** The lost cluster's deletions may still reach the copy after the restore, if replication is not stopped. They are at least a [backup window](the-backup-window.md) old.

**Tests.** `crates/storage/archive/tests/archive/eras.rs`.

## What `--sole-writer` and `--skip-missing` do

With `--sole-writer`, the restore also watches the copy for at least 5 s, and refuses if it sees a change, but it cannot see every one.

With `--skip-missing`, the restore goes back to just before the first segment of the archive that is missing. Any other missing object costs only its own records. The restore lists their offsets, and consumers step over them.
A shard that lacks its newest checkpoint takes its groups' offsets from another one. It also reads about the last ten minutes of its records, which can take two minutes, so run the restore near the bucket.

The status warns when an era has room for fewer than three more restores or revivals.
