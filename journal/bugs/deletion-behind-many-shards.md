# Deletion fell behind many busy shards

**How it showed.** Eighteen shards each sealed 500 expiring topics every 8 s, which is 1,125 objects a second. With a minute of retention, the bucket held 392 s of objects after 800 s, and ever more.

**Cause.** [Keeping expiring topics apart](a-trickle-to-many-topics.md) lets each shard make 64 objects a second. Deletion took the shards one after the other, at 1,000 a second for all of them.

**Fix.** Every five shards have that rate, and those groups take their steps side by side (`maintenance/deletion.rs`). What is deleted, and on what proof, is as it was. No format changed.

A higher rate alone would not do in a slow bucket, where each request waits for the last. Nor did groups of ten. These are the most seconds of objects that were held during an hour of virtual time,
with topics and rate both scaled down fifty times, and a bucket that takes 0.5 s at p50 and 2 s at p99:

| shards in a group | in the first six minutes | in the last six |
|---|---|---|
| all 18, as before | 253 | 1,920 |
| 10 | 224 | 1,459 |
| 5 | 136 | 190 |
| 1 | 88 | 96 |

**Test.** `deletion_keeps_up_with_eighteen_busy_shards_of_five_hundred_topics` used to reckon from one range's layout. It now runs maintenance, as does `deletion_keeps_up_with_eighteen_busy_shards_in_a_bucket_that_takes_seconds`.

**Cost.** None with up to five shards. Nine now delete a large topic at up to 2,000 objects a second, and eighteen at 4,000, which is why not every shard has a rate of its own.
The keys are spread over 16 prefixes, for each of which S3 allows 3,500 writes a second. This was not run against S3.
