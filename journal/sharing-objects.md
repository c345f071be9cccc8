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
