# The tiered index, and deleting from under it

**The problem.** Ninety days are 3.5 billion extents or more, which no consensus group can hold. Finding one must
take at most three reads. And retention must free objects deep in old history without reading all of it.

## Shape

The catalog holds the newest ranges' extents. Every 64 roots of one level become an index object with a page for
each partition, and one new root with a pointer to each page. A pointer is an extent like any other (offsets,
highest timestamp, size, place, checksum), so one search serves every level.

Merging the lower levels' extents into each higher object would make every lookup one read. We did not try it: a
level-3 fold would rewrite 200 million rows. With pointers a fold reads nothing. Level 3 is never folded, which
holds lookups at three reads and adds one root per shard every 27 days.

Measured by `crates/core/index/src/ninety_days.rs` (release build, three runs, a busy machine). Depth and width are built
apart: all 873,707 ranges for one partition, and all 4,000 partitions with every level as full as it gets in 108 days.

| | |
|---|---|
| roots in the catalog, encoded | 32.5 MB |
| in memory (summed capacities, without the allocator's overhead) | 57.9 MB |
| encode, decode | 81 to 106 ms, 91 to 125 ms |
| clone | 2 µs |
| record a seal of 800 extents, with an older clone alive | 122 to 162 µs |
| record a fold | 10 to 17 µs |
| a lookup by offset, time or size | at most 3 reads, 15 KB in all |
| an index object of level 1 | 3.2 MB, for 17 GB of records |

The design guessed 25 MB. The rest is checksums, sizes, and extents capped at 1 MiB. At ten times the partitions
the roots would be ten times as large: a smaller fanout would then trade memory for a fourth read.

## Deletion

Reasoned about and dropped:
- *Delete a root when all of it has expired.* A 90-day topic would pin a one-hour topic.
- *Count live extents for each object.* Some 70 million counters in the catalog.
- *Record the doomed keys in the catalog first.* A deleted topic can doom millions.

Chosen: one number for each partition, how far it has been *swept*. A sweep opens only index objects that have
offsets between that and the log start, so an idle one reads nothing. It deletes children before parents and only
then moves the number. After a crash it is simply repeated, and an index object that is both released and missing
is known to be finished. Any other missing object stops it.

An orphan is proved from its key. Data can be recorded only at or past the shard's recorded end; a fold, only if a
root of a lower level starts where it does. Whatever cannot be recorded, and is not named, is an orphan.

**What we got wrong.** "Named" first meant "listed by its index object". A randomized test (rival uploads, late
PUTs, folds that cross releases, sweeps that die halfway) failed on its fourth seed with objects left over. A retried
PUT's first try can land after the object was swept, and its parent, which never changes, still lists it. Under a
root that lives for ever it would have stayed for ever. Reading every parent's pages to be sure would cost 3 MB for
each 576 keys listed. Instead an index object's contents give one *witness* extent for each child: while that is
unswept the child is live, and only otherwise are the pages read.

We then broke the sweep and the judge by hand in four ways, and the tests caught each.

**Still weak,** unless the history has been [regrouped](rewriting-history-by-topic.md). Deleting a topic reads every index object that it appears in: about 43 GB for each shard with 90
days of it. That is done in bounded steps, oldest first, and the shard's other retention [at first waited behind it](bugs/a-deleted-topic-held-up-retention.md).
