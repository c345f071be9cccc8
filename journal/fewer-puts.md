# Fewer PUTs with a small log

**Problem.** Eighteen seconds of full `peak` on nine brokers with logs of 4 GB made 5,490 PUTs at b988c235. The first version made 423. The aim was 0.3 times b988c235's,
with no expired record kept for longer, and no slack given up. **That aim is missed.** Neither way to it was kept.

**Where they come from.** A range is cut at a sixteenth of its shard's quota, which is about two seconds of its records. It makes an object for each of its 40 topics,
about three for its largest partitions, its checkpoint, and a segment of the archive. So the count is the ranges times the topics in a range, and fewer busy shards would not change it.
With the default log of 64 GB, ranges are of 256 MiB, and the same load should make a third to a half as many.

One run of each, on a busy machine. The first row is below b988c235's count, but that build was not run beside it, and neither the layout nor the rule for cuts has changed. So compare only these rows.

| | PUTs | GB uploaded | PUTs a GB | most that was unsealed, GB | the largest broker, GB |
|---|---|---|---|---|---|
| as it is | 3,294 | 4.0 | 830 | 0.9 | 1.1 |
| ranges of a quarter of the quota | 765 | 3.0 | 250 | 3.9 | 2.8 |
| topics on few shards | 1,549 | 3.9 | 400 | 0.9 | 1.1 |

| option | what it costs | verdict |
|---|---|---|
| Topics whose records expire together share an object. | A topic that is purged, or whose neighbour's retention is lengthened, [stays in the bucket](bugs/erasure-beside-a-lengthened-neighbour.md). | Not built, since it keeps expired records for longer. |
| They share, and an object is rewritten when one of them must go. | With three topics in an object, purging one of 40 rewrites a twentieth of the bucket, which is over 100 TB at 90 days. Until that ends, its records stay. | Not built, for the same reason. It also needs a new format for the index. |
| [A range may be a quarter of the quota.](patches/ranges-of-a-quarter.patch) | Two ranges are unsealed just before each seal, which is half of the quota and not an eighth. Producers are slowed from 70%, so the log outlasts a much shorter outage of the bucket. | It meets the count. It was not kept, because it spends the slack of just those logs that have least. |
| [A new topic takes few shards,](patches/topics-on-few-shards.patch) once the cluster has many: three at least, and it is at most half of what each had. | A new topic with a large load has three leaders and not nine, until the planner has moved partitions. Uneven topics make uneven shards. | It halves the count at any size of log. It was not kept, because it spends slack too and still misses the aim. It would need a gate for the cluster version. |

At full size the PUTs cost about $850 a month, beside $65,000 for storage. An operator who wants fewer can give the log more space, which adds slack too.

**A wrong guess.** We expected `EXPIRING_APART` to be too generous, and a rule by the time of expiry to cure that. But `peak`'s topics all expire together, and what keeps them apart is what may be done to one of them later.
