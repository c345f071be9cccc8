# Rewriting history by topic: a design, not built

**Problem.** History stays cut by range for ever. At 1 GB/s on 2,500 topics and nine shards, a topic has 107 kB in each range of 256 MiB.
So its replay costs a GET for each 107 kB, and to erase it copies 332 bytes for each of its own. To delete it reads the whole index.
[Replay in place](replay-at-a-companys-size.md) is now five times as fast, but it takes 6,500 GETs a second for 700 MB/s, and S3 promises 5,500 for a prefix.

Every figure here is arithmetic. Only the model was run.

## The design

The unit of work is one root of the first level: 64 ranges of one shard, which is 17 GB and fills in 155 s.

1. **Who.** Any broker, chosen by rendezvous hashing of the root, as for compaction. It works at the lowest priority, from an archived catalog.
2. **Reading.** A range's objects are sorted by partition. So the worker goes through the topics in slices of 512 MB, and makes one GET in each range for each slice. Every byte is read once.
3. **Writing.** A topic with 2 MB or more gets objects of its own. Smaller ones share objects of 2 MB with topics of like retention. Extents are copied as they are, packed, and checked against the index.
4. **The index.** It writes a new index object for the root. Pages already lie in the order of their partitions, so a topic's are together and take one GET.
5. **Recording.** It finds all that it wrote in the bucket, after one more segment of the archive. It then proposes the new root, as a step of erasure does.
6. **Deleting.** It deletes nothing. The search for orphans takes the originals, once the horizon has the new root. A root is folded to the second level only after this, or after a day.

**Written once.** Erasure is the same job on fewer objects: read the live extents, place them, write the index above them, and replace the root if it is unchanged.
So the two differ only in which objects they choose and where they place an extent. Compaction changes records and keeps its prefixes outside the index.
It can share the reading, the writing of objects, the proof that they landed and the choice of a worker, but not the recording.

## What it adds

For 1 GB/s of stored bytes, at S3's list prices: $5 for a million PUTs, $0.40 for a million GETs, and $0.021 for a GB and month. There are 151,000 roots a month.

| | for each root | a month |
|---|---|---|
| GETs, 34 slices of 64 ranges | 2,176 | $130 |
| PUTs | 2,500 | $1,890 |
| originals, for each day that they wait to be deleted | | $1,810 |
| for comparison, 90 days of storage | | $163,000 |

Each of nine brokers downloads and uploads 111 MB/s more, which doubles its uploads. That needs a limit behind sealing's, and is the largest cost.

## Against the best in place

| | in place | rewritten |
|---|---|---|
| GETs for 2 GB/s of replay | 18,700 a second | 480, at 4 MiB each |
| their price, if that replay never stops | $19,400 a month | $500 |
| bytes copied to erase one byte of an average topic | 332, or 82 with smaller shared objects | 0 |
| the same for a topic of 100 kB in a root | more still | 20 |
| the index that is read to delete a topic | all of it | its own pages |
| rows of the index | 340 billion | the same |

So it pays for itself above about 0.4 GB/s of steady replay, with a day's window. It should be on only for shards with many small topics.
To join a partition's 64 small extents into one would cut the index about thirtyfold. That unpacks and packs every byte again, and is a second step.

The last but one row also needs the sweep to stop reading a root's other pages. It may do so once the root says that no object is shared, beyond those of 2 MB.

## The model

`models/src/regrouping.rs` has two workers that regroup or erase, a topic that is released and swept meanwhile, and a catalog that loses what is not archived.
With five rules, 131,496 states lose no record and keep no erased one. Each rule was then left out.

| rule | without it |
|---|---|
| A root is replaced only by one that was made from it. | A late worker's objects are deleted as orphans, though its root is recorded. |
| A worker reads only what is archived. | It leaves out a topic whose release is then lost. |
| Deletion goes by an archived catalog. | A restore names deleted objects. |
| An object that was made from the present root is no orphan yet. | It is deleted before it is recorded. |
| If a sweep has ended since the worker began, the new root is swept again. | The swept topic's new object stays for ever. |

The first four are compaction's. The last is new: a sweep deletes a topic's own object only if the index names it at that time.

**Not modelled.** A copy of the bucket may get the new root before its objects. A restore can take another revision of one object today, but here it would have to go back to the whole earlier root.
So the catalog must keep that root for `backup.window`. That is the open part of the design. Generations, moves and a compacted prefix that overtakes the root are not modelled either.
