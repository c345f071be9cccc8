# A narrow bucket slowed producers in bursts, and served partitions by luck

**Who found it.** It was a known issue. The independent tester of overload saw the bursts.

**How it showed.** Over a steady 8 MB/s, one shard took from nothing to 44 MB in a second, with a period of 12 s. With nine shards and batches of 16 KiB, a partition went 22 s without an acknowledgement.

**Causes and fixes.** We logged each shard's backlog and the acknowledged bytes every second.

1. Seven ranges landed together, and the rate of sealing was measured over a quarter of the quota, which lay within that burst. It is now measured over a whole quota.
2. After the burst one range went alone, and was quick. The shard then sent as many at once as had lately landed, which was the burst again. Uploads that found the bucket narrow no longer count as landed.
3. A round of all busy partitions took longer than the 3 s that a batch may wait, and a retry went to the back. So [luck decided](../taking-turns-behind-a-narrow-bucket.md) who was served. A retry now keeps its place, if its producer is idempotent and pipelines.
   It passes no batch of another kind of producer, which could keep no place and would starve.

These are single runs of a debug build on a crowded machine. The one shard had a log of 256 MiB and was offered 20 MB/s. The nine are `scripts/sealing --seconds 75 narrow:16384`.

| | one shard: least and most MB in a second | its longest gap, s | nine shards: longest gap, s |
|---|---|---|---|
| before | 0.0 to 44 | 10.6 | 21.8 |
| with 1 and 3 | 0.1 to 33 | 7.7 | 9.5 |
| with all | 2.5 to 13 | 4.6 | 6.0 |

The first and third were not timed apart. The rule that a retry passes only its own kind came after these runs, in which all producers were of one kind.

**Tests.** `ranges_that_land_together_do_not_pass_for_a_quick_bucket`, `a_burst_that_was_too_much_for_the_bucket_is_not_repeated_after_one_quick_upload`,
`behind_a_narrow_bucket_each_producer_is_served_once_in_a_round_that_outlasts_its_wait` and `behind_a_narrow_bucket_a_retry_passes_only_batches_that_can_keep_their_places`.

**Cost.** The measured rate follows a change of the bucket four times as slowly. The queue is searched for overdue batches ten times a second while retries are ahead of them.

**What is left.** No order can serve a partition more often than once in a round, so the target of 3 s is still missed with large batches.
