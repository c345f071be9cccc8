# Expired records stayed in a shard with a hundred topics

**How it showed.** Among 102 topics on one shard, a small one's expired record stayed in the bucket for good after a neighbour's retention was lengthened.

**Cause.** Only 64 topics of a range [lay apart](erasure-beside-a-lengthened-neighbour.md), unless it took over 9 s to fill. [A bound is needed](a-put-for-every-topic.md), but one so low only saved PUTs.

**Fix.** The 512 largest topics that expire lie apart in every range (`index/layout.rs`). 4,000 partitions on nine shards are 445 each, so none shares even if each is a topic of its own. No format changed.
That [let deletion fall behind](a-trickle-to-many-topics.md), so a range that fills in under 8 s now gets fewer. The costs below are from before that.

**Test.** `test_records_leave_the_bucket_by_their_own_retention`, and `topics_that_expire_lie_apart_as_far_as_the_puts_can_be_afforded`.

**Cost.** None with up to 64 topics a shard. One shard, 40 s, a bucket that takes 0.5 s at p50 and 2 s at p99, one run each on a busy machine:

| topics | offered, MB/s | log | PUTs before | after | acknowledged before | after |
|---|---|---|---|---|---|---|
| 400 | 30 | 2 GiB | 895 | 5,125 | 30 | 30 |
| 400 | 12 | 512 MiB | 1,408 | 8,335 | 12 | 12 |
| 2,000 | 4 | 128 MiB | 1,832 | 14,134 | 4 | 4 |
| 400 | 30 | 128 MiB | 6,475 | 17,695 | 17.5 | 11.1 |

So a log that is too small for its load pushes back sooner, and goes on sealing. The rest is reckoned, for 4,000 topics at 300 MB/s in ranges of 256 MiB: 500 objects a second instead of 70,
or $6,500 a month instead of $900, and 11 days for a pass of the search for orphans. Deletion takes 1,000 a second. Smaller ranges make more,
so a cluster with hundreds of topics a shard needs logs and memory that allow for ranges of full size.

**Still open** beyond 512 topics in a range: `six_hundred_topics_that_expire_lie_apart` is expected to fail. Without any bound, the third row held producers back, and made 800 objects a second on one shard.
Two such shards would outrun deletion, and then no topic's records would leave in time.

**Tried again** once [deletion grew with the shards](deletion-behind-many-shards.md), with no bound on the topics that lie apart. One shard with a log of 128 MiB and the slow bucket above took a byte for each of 600 topics four times a second,
and was offered 20 MB/s for another. In one run of 40 s each, objects rose from 7,318 to 31,212, and the large topic fell from 19 MB/s to 10. So sealing needs the bound too, and it stays.
[Only a new format](erasure-beside-a-lengthened-neighbour.md) would cure this.

**Tried a third time,** with every expiring topic apart and one of two ways to keep deletion level with sealing. One shard with a log of 128 MiB and 3 s of retention took a byte for each of 2,000 topics
up to twice a second, and was offered 20 MB/s for another. One run of 45 s each, on a busy machine:

| | the bucket | PUTs | acknowledged, MB/s |
|---|---|---|---|
| with the bound | sound | 11,945 | 20 |
| | slow | 11,412 | 20 |
| sealing is held to 128 objects a second | sound | 5,773 | 8.9 |
| | slow | 4,808 | 7.2 |
| deletion has no limit on its rate | sound | 84,614 | 20 |
| | slow | 30,538 | 20 |

With the first way, a trickle takes over half of the shard's throughput from everybody else, and more with more topics.

The second did better. Over three minutes, deletion kept up with one shard, in either bucket. But with five shards, 5,000 topics and the slow bucket, the objects that were held rose from 10,000 to 36,000 in the last 90 s.
The rate of PUTs rose too, so that run does not prove that they would grow for ever. Nothing bounds them, though: every shard sends 128 PUTs at once for each range, while five shards share one DELETE at a time.
A backlog there makes every topic's erasure late. And one shard made 1,300 objects a second, where the search for orphans lists 1,000 for the whole cluster.

Neither was kept, and both bring back what `test_thousands_of_small_topics_do_not_take_a_put_each` forbids. The second would need deletion and the search for orphans to scale with sealing.
