# Over a slow bucket, retention starved and deletion fell behind

**Who found it.** The [review of tasks that forget their progress](holding-every-deadline-against-a-slow-bucket.md). Both were shown on a simulated clock.

## Retention forgot its progress

**How it showed.** With 2,000 partitions, 2 s for each request and a new leader of the catalog every two minutes, no record ever expired.

**Cause.** A new leader looked at every partition, always in the same order, before it proposed any start.

**Fix.** It proposes what it has every 10 s, and each leader begins at another partition.

**Test.** `records_expire_though_no_leader_lasts_for_a_look_at_every_partition`.

## Deletion fell behind

**How it showed.** With eighteen busy shards and a retention of 60 s, the bucket held 128, 200, 268, 328 and then 488 seconds of objects.

**Cause.** Five shards share a rate of deletion, and they did so by taking turns. But most of a turn was spent waiting for one answer after the other.

**Fix.** They work side by side, and only share the rate. The bucket then held 218 seconds at most, and 152 at the end.

**Test.** `deletion_keeps_up_with_eighteen_busy_shards_though_every_request_takes_two_seconds`.

**Cost.** Up to five times as many of deletion's requests are under way at once.
