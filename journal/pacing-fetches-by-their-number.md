# Pacing fetches by their number, and making each cheaper

**Problem.** Every consumer that kept up was answered once in 8 ms, so the only consumer of an idle cluster waited 4 ms for each record.
Each shard stretched the pace by itself and for all users alike. And a fetch cost 45 to 50 µs on its client thread, of which the kernel took half.

Unless it says otherwise, a figure is from one run of 3 to 6 s, on 16 cores of a crowded machine, from a build without LTO. The same run's cores
varied there by a fifth or more. So only counts and large differences mean much, and **most of the changes below could not be timed by themselves.**

## The pace follows the number of busy consumers

A fetch is counted while it waits, if its consumer got its last records within 64 ms. By Little's law, a pace in proportion to that count bounds the rate of fetches.
The count is the whole broker's, and each user is paced as if all had as many as it has.
By default, up to 3 busy consumers have no pace. It is 2 to 8 ms for 4 to 28 of them, 8 ms up to 200, and 8 to 32 ms from there to 800. Up to 8 ms, every 32 partitions of a fetch count as one more consumer.

| | before | after |
|---|---|---|
| `lone`: end-to-end p50, ms | 5.16 | 0.89 |
| the same: ack p50, ms | 0.56 | 0.52 |
| the same: fetches a second | 125 | 1,213 |
| the same: brokers' cores | 1.31 | 1.56 |
| a twentieth of `peak` on three leaders: fetches a second | 15,000, by arithmetic | 15,051 |

An unpaced fetch no longer waits 2 ms for an entry to confirm the leader, unless a batch is already queued.

These were only reasoned about:

- **A budget of fetches a second, with feedback,** as before. One consumer of `lone` asks nearly as often as forty paced ones, so no rate tells them apart.
  And with a twentieth of `peak`, the pace would shrink until the whole budget was spent.
- **A pace that grows as the square root of the count.** That minimises processors plus delay, but 200 consumers would wait 18 ms where they waited 8.
- **Counting in windows of time.** A thousand consumers that start together would run unpaced for a window or two.

On a quiet machine of 32 cores, a light producer and its consumer had these p99s, in ms. The heavy user kept 99 to 100% of its 2 GB/s.
Heavy readers also take turns at their thread, and one write is limited to 256 KiB. These three measures were not timed apart.

| beside | ack | alone | end to end | alone |
|---|---|---|---|---|
| 500 groups that read every record | 2.5 | 1.8 | 3.9 | 2.0 |
| 200 replays | 3.2 | 2.4 | 4.6 | 2.9 |

## A cheaper fetch

1. **A session keeps where its partitions are.** Before, each fetch looked every topic up by name, and compared names a dozen times for each partition.
   Parts are now built after the shards have answered, and only for partitions that have news.
2. **A busy consumer's split fetch ends at its tick.** Before, a shard that had nothing began to watch every partition, and was then told to stop.
   That matters now that a leader has three shards, and nearly every fetch is split.
3. **A shard looks a partition up once in the catalog,** where it did three times, and once in the tail.
4. **On a busy shard, a group's commit waits for the next entry of batches,** and shares its write. By arithmetic that is 2 to 3% of a tenth of `fleet`.

| the consumers' threads, µs a fetch | before | after |
|---|---|---|
| `fleet` on three brokers, about 7 partitions a fetch | 46, 50 | 24 |
| a twentieth of `peak` on three leaders, 33 partitions a fetch | 68, with 1 switched off | 45, 66 |
| the same, with 2 switched off | | 54 |

The first row flatters: its runs had different scales, so the later fetches carried half the bytes or less, and the connection's own loop had become cheaper too.
The others show the noise more than a gain. The profiles are firmer. Comparing names was 4% of those threads at half of `peak`, and is 1 to 2%.

**The roofline** is the kernel's share: 11 to 17 µs for a wake-up, a read and a write. It is now 39 to 46% of those threads. The rest is misses of the
processor's cache, spread over a dozen functions, none above 5%. So a fetch is at about 2.5 times its floor, and the larger lever is their number, which gathering the leads cut to a third.

## Not taken

- **Longer naps for the consumers' threads,** of 2 ms. Their wake-ups stayed at 7,200 a second against 7,300, since the shards' answers end a nap. End-to-end p50 rose by 0.9 ms.
  It is a factor of four on `nap` in `ClientThreads::spawn_one`.
- **Serving fetches off the shard's thread.** Reasoned from profiles. Looks take under a tenth of that thread at half of `peak`, and a fifth in `fleet`, in turns of 64 that follow the acknowledgements.
  Another thread would have to parse every entry again and keep a second tail, since sealing needs the first. That moves the work and adds to it.
- **No copy into the tail,** only an index into the entries. Each of six readers would then gather single batches from all over memory, and the seal would gather them once more.
  It might save 1% at `peak`, and would lose at `fleet`.
- **Subscriptions that stand at the shard,** so that a quiet partition is not looked at. At `peak`, three partitions in four change within a pace. With a twentieth of it, the looks at quiet ones
  and their answers take about 0.2 cores. That is what is left to gain, at the price of state that two threads must keep in step.

## Two surprises

- **Thread priorities were absolute.** A broker that was started at nice −15 ran its consumers' threads at +3, and in one run served a twentieth of the fetches that it should have.
  They are now counted from the process's own.
- **The simulator's routers and machines have clocks of different rates.** Once the router chose the fetch tick, a reader that was catching up waited out every fetch, and a story failed.
  A shard now holds a fetch for one pace at most.
  A build from before that also failed seed 7033 of `--wild transactions,full`, where it looked like a slow cold read behind a stalled disk. The trace showed that only fetches that claimed to keep up were held, each for all of its wait.
