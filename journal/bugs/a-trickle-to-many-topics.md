# A trickle to many topics outran sealing and deletion

**How it showed.** One topic got 20 MB/s, on two shards with a log of 256 MiB and 3 s of retention. Another client sent one byte to each of 512 topics on both, up to four times a second.
One run of 50 s each, on a busy machine:

| the bucket | | PUTs | held at 10, 30 and 50 s, MB | the worst 10 s of the large topic, MB/s |
|---|---|---|---|---|
| sound | before | 40,953 | 98, 232, 301 | 20 |
| | after | 11,943 | 103, 87, 82 | 20 |
| 0.5 s at p50, 2 s at p99 | before | 35,759 | 187, 365, 628 | 19.4 |
| | after | 11,672 | 184, 373, 352 | 20 |
| 300 requests a second | before | 14,778 | 29, 18, 78 | 5.6 |
| | after | 11,968 | 80, 98, 93 | 20 |

**Cause.** [512 topics lay apart in every range](erasure-among-hundreds-of-topics.md), so their objects came at 512 times the rate at which anybody's load cut ranges. The whole cluster deleted 1,000 a second at most.
Beyond that, no topic's records leave the bucket in time, which is worse than the bug that was cured.

**Fix.** A range keeps 64 expiring topics apart for each second that it took to fill, from 64 to 512 (`index/layout.rs`). One that lasted `seal.interval` gets 512, since no client can hasten that. No format changed.

**Test.** `a_trickle_to_many_topics_does_not_multiply_the_puts_of_a_busy_shard`. `test_records_leave_the_bucket_by_their_own_retention` still passes.

**Cost.** None with up to 64 topics a shard. A range that fills in 6 s keeps 384 apart, and one of a log that is kept short for a restart about 64.
Beyond those, a lengthened neighbour keeps expired records again: `a_hundred_topics_that_expire_lie_apart_in_a_range_that_filled_in_a_second` is expected to fail.

The bound is a shard's, and deletion's rate was the cluster's. So [many shards still outran it](deletion-behind-many-shards.md).
