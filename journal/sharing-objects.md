# Which topics share an object in the bucket

**Problem.** An object stays while any record in it does. Topics of equal retention shared objects, so a deleted topic stayed
for as long as its neighbours: 90 days, or for ever. The test of deleted topics had only one topic, and never saw it.

**Measured** on one shard with 400 partitions (Zipf 0.8), seven ranges of 32 MiB, by deleting every second topic:

| layout | topics | objects a range | bucket before | after |
|---|---|---|---|---|
| by retention class | 40 or 400 | 2 | 256 MB, 250 MB | the same |
| the 64 largest topics apart | 40 | 43 | 246 MB | 130 MB, all of it live |
| the same | 400 | 65 | 251 MB | 165 MB, of which about 55 are dead |

**Reasoned about, and not built.**
- *Every topic apart.* It pins nothing, but 10,000 quiet topics on ten shards would make up to 1,700 PUTs a second: $22,000 a month.
- *A topic apart once it has 1 MiB in the range.* Away from peak few topics have, so it fails just where somebody first tries it.
- *Rewriting objects that are mostly dead.* It alone frees everything. But pages of the index never change, so every level
  above would be rewritten too, and a recorded object could die for a second reason, which I8's proofs would have to learn.

**Chosen:** the 64 largest, since that bounds the PUTs and pins nothing in a cluster with few topics. A partition that is
a 32nd of its range, and 256 KiB, lies apart as well. No format changed: a seal always named its objects.

**The price.** Peak makes about 50 objects a second instead of 11: $850 a month for PUTs instead of $180, beside $65,000 for storage.
An index object of level 1 grew from 3.2 MB to 3.7, partly for [another reason](exact-retention.md). A topic's replay did not change (512 GETs per GB,
517 before), since no reader joined GETs across topics. A pass of the search for orphans takes four days instead of one.
An upload lasts as long as the slowest of 45 PUTs, so all go at once, and small ranges may have 4 MiB in flight. (It was 16 at first, and a broker with a full log then sometimes outgrew its bound: 55 MB became 75, and now and then 110.)
Deletion sent 100 keys and then paused; it now sends a second's worth, and the request counts toward the pause.

**Later:** with a small log that was 270 PUTs a second, [which the logs felt](page-faults-and-new-segments.md). The 64 is now seven for each second of the range's age, and 4 at least.

**Later still:** more topics [lie apart if they have a `retention.ms`](bugs/erasure-beside-a-lengthened-neighbour.md).

**Still weak.** The small partitions of one topic share, though `retention.bytes` trims each at its own pace.
[docs/history.md](../docs/history.md) has the figure.

## The rules in full

An object is deleted once every record in it is below its partition's start, at up to 1,000 objects a second for every five shards.
Every deletion first waits for `backup.window`, and up to an eighth of that more, so that a copy of the bucket which is being made stays whole.
That is two hours by default, and five minutes in `weir dev`. No client can read the records meanwhile.

Records share an object only if they are likely to be released together. In each range:

| | shares objects with |
|---|---|
| a partition with 4 MiB | nothing |
| the other partitions of a topic with 4 MiB | each other |
| any other topic | such topics with the same retention settings, up to 8 MiB; beyond 64 different settings, those with a `retention.ms` within a factor of two |

A range that took 8 s or `seal.interval` to fill also keeps apart its 64 largest topics, and each partition that is a 32nd of it and 256 KiB.
One that lasted `seal.interval` keeps apart the 512 largest topics that have a `retention.ms`.

If an object holds both released and live records, the catalog's leader copies the live ones into a new object, and the old one becomes [an orphan](searching-for-orphans.md#its-pace). This is called *erasure*.
Such records leave the bucket after two backup windows and one search for orphans, plus the time that the copying takes. Erasure copies at most 32 MiB or 32 objects a second.
It begins at cluster version 6, and then also erases what earlier versions left.

From cluster version 7 that includes the records just below a start which lies inside an extent or a batch. If the start has left that extent a backup window later, nothing is copied for its sake.
Steady expiry therefore copies nothing, unless a thousandth of the retention is about as long as the window. It then copies up to one range of each shard whenever the starts move, which is under 1% of what is written at 90 days.
