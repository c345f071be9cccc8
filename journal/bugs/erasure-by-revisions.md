# Erasing records from an object that they share

**Who found it.** The independent auditor of the documents' limits. Its sibling for expired records was [a known issue](erasure-among-hundreds-of-topics.md).

**How it showed.** A small topic among a hundred that never expire was deleted and purged. Its bytes were still in the bucket forty backup windows later.

**Cause.** Small topics share objects, and an object was deleted only when all its records were released. Three attempts to give every topic its own objects had failed.

**Fix.** Since cluster version 6 the catalog's leader copies the live extents into a new object, writes the index above it anew, and has the catalog replace that root.
The search for orphans deletes the old objects a backup window later. `archive/maintenance/erasure.rs` has the steps.

## The designs that were weighed

Only the last was built.

| design | what is good | why not |
|---|---|---|
| Overwrite the object, with zeros in place of the dead extents. | Neither the index nor any reader changes. | It gives up I6, that no object is overwritten. One bad PUT destroys the only copy. Of two rewrites that race, the later brings back what the earlier erased. A backup that goes by names and sizes keeps the old bytes. |
| Keep the positions under a new key, which readers look for when the old one is missing. | The index does not change. | Every read of such an object takes three requests, which is six seconds in a slow bucket. Zeros free no space. No catalog says which key is current, so none can prove a deletion safe (I8). |
| Encrypt each topic under a key that can be deleted. | Nothing is copied. | It erases neither a topic's older part nor anything that is already stored. |
| Copy on write, up to the root. | Readers, caches and checksums need no change, since a key still has one content for life. | It costs up to three index objects for each step, and restores from a copy must learn of it. |

## What shaped it

- **The catalog keeps spans of the log, and not a list of objects.** One purge can concern a million objects. An offset for each partition would not do either, since a purged partition is forgotten, and folds leave its extents out.
  For the same reason an object is known to hold dead bytes by its size. That also finds what earlier versions left, so the upgrade simply plans a pass over everything.
- **There are two sets of spans.** With one, a step could strike off a span that a sweep had added again meanwhile, and steady work on old ranges would starve the newer ones.
- **Erasure is not part of the sweep.** A thousand retentions in one object could have it copied a thousand times, and deletion must not wait for that. A pass that falls behind takes more out with each copy.
- **A revision's key has its step's number.** That lets the search for orphans tell a revision that may yet be recorded from one that never will be, with no clock.
- **A revision's key begins with the original's.** Erasure makes old records depend on new objects, which a copy of the bucket may lack. One listing finds the earlier revisions, with no help from the archive.

## Tests

`test_a_purged_topic_among_a_hundred_that_never_expire_leaves_the_bucket` was expected to fail, and now passes. `crates/storage/archive/tests/archive/erasure.rs` has expiry, the upgrade, rival leaders, a slow bucket, damage, backups and restores.
Its `six_hundred_topics_expire_beside_one_whose_retention_was_lengthened` replaces two tests of the layout that were expected to fail.
Every simulated run now ends by reading each object's own contents, and fails if a released extent stays in any.

## Cost

Records in a shared object leave after two backup windows and a search for orphans, and not after one window. The live ones are stored twice for a window.
The catalog's leader holds up to 32 MiB of objects, and copies at most that much in a second. While a shard's objects are being replaced, its other orphans wait for the window too.

The layout still keeps topics that expire apart. Clusters at version 5 need that, and it spares most of the copying.

## What is left

Erasure copied whole extents, so up to about 1 MiB just below a partition's start stayed. [Version 7 cures that](the-last-places-of-erased-records.md).

If the lost cluster and its replication both go on after a restore from a copy, its deletions reach the restored cluster's bucket. Those now include replaced objects, whose live records nobody has released.
So a restored cluster that sees the lost one's revision keeps it, and makes its own: `the_lost_clusters_erasure_takes_no_live_record_from_a_copy_that_replication_still_reaches`.
It has one backup window for that. If it is stopped or still read-only for so long, or its search for orphans takes longer, the named object goes.
Reads of it then fail. The live records stay in the bucket, in the lost cluster's revision, but a running cluster cannot yet take that for its own.

## What the tester of this change found

- **A second restore from a copy gave up records whose originals were there.** Only the last era's revisions were looked for. The oldest snapshot of any era now says which are recent.
  The test is `a_second_restore_loses_nothing_though_the_first_eras_revisions_have_not_arrived`.
- **Retention by size stopped in quiet partitions.** It remembered an extent in an object that erasure had replaced, and asked for it for ever. A missing object now has it look in the index again.
  The test is `retention_by_size_goes_on_though_erasure_moves_the_extents_that_it_was_to_read`.
- **One object that the bucket refused would have ended every step.** That was found by reading, and has no test. It is now skipped like a damaged one.
