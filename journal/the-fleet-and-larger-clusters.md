# The fleet, and larger clusters

Weir was designed for a parcel carrier, and three [workloads](../workloads) recur here. `peak` is its busiest hour: 2 million records a
second, or 300 MB/s, from 300 producers at its hubs. `fleet` is the same rate with all of its clients, which adds 40,000 vans as
producers and makes 1,200 consumer groups. `bulk` is a few producers of large records. The *generator* is `weir bench`, which sends them.

The figures are from [up to 27 brokers on machines of their own](#on-separate-machines), and from [one shared machine](#on-one-machine).
The bucket answers in 50 ms at p50 and 200 ms at p99. Latency includes the producers' linger of 5 ms. *Lag* is how late the generator itself
sent, at p99. Runs measure 2 to 60 s, and are single unless a range is given.

**These figures are older than the code.** All are of `6cdd8af5` or earlier commits, and so from before [the fixes of cluster version 4](bugs/what-the-fixes-cost.md).
Only the long run's exact commit was recorded. [The journal](where-the-time-goes.md) has newer runs of the main job, which `scripts/apart/machine.py` repeats on machines of yours.

**Not measured:** `fleet` at its full rate, which the network between those machines does not carry.

| target | result | |
|---|---|---|
| `fleet`: ack p99 within 2x of `peak`'s, end to end within 50 ms | [on nine machines](#nine-brokers), at a tenth: 25 to 44 ms against 19 to 22, and 46 to 62 end to end. At a third, where the network is full: 123 to 225 against 36 to 44, and 229 to 324 | partly at a tenth, **missed** above |
| whole again within 30 s of losing a machine at peak | 12 s and 22 s, [on nine machines](#a-machine-is-lost) under full load, with `repair.after=3s` | met |
| an idle connection takes 16 KB at most | [3.8 KB](scale.md), besides the kernel's socket | met |
| idle partitions and parked fetches take next to no CPU | 44,000 partitions, 0.003 of a core a broker; 1,200 fetches, 0.07 | partly |
| reconnects, rebalances and Metadata do not stall acks | p99 8 to 14 ms, against 10 | met |
| one bad client does not hurt the others | a flood puts 1 MB ahead of the others, down from 10; p99 13 to 20 ms against 9, in single runs; 25 against 10 beside a client that never reads | partly |
| producer ids stay bounded | Each shard's [table of producers](../docs/operations.md#too-many-producers) is bounded by `memory`. In these runs it had [500,000 rows](producers-with-keys.md) at most. | met |
| no broker above 1.3x the mean | 1.10 to 1.21, from as much as 2.6; `peak` [starts at 1.36](admission-control.md#the-first-minutes-balance), until `balance.after` has passed | met once balanced, at a fiftieth of the rate |
| CPU a record within 20% on 3, 9 and 27 brokers | 10.8 to 12.6 µs, on separate machines | met |

## On separate machines

Virtual machines of 4 or 8 cores, one for each broker, with five or six more for the generators and four or nine for the bucket. A synced write of the log takes 0.5 to 3 ms at p50.
Processors differ, and the host took up to 3.7 cores from a machine at times. p99 follows the machine that loses most, so ranges are wide. Every record matched in every run.

**The network is the limit.** It is tunnels, each with one thread, that carry at most about 300 MB/s out of a machine, and far less in small packets. An acknowledgement takes the linger and two round trips:

| a bare round trip between two brokers' machines | p50 | p99 |
|---|---|---|
| idle | 2 ms | 2 to 5 ms |
| under `peak` | 6 to 11 | 15 to 35 |
| under all of `fleet`'s clients, at a third of the rate | 24 | 57 |

One stand-in for S3 takes in no more than any machine. In [the long run](#a-long-run), `weir bucket-gateway` spreads the keys over six. In the others each broker uploaded to one of
several that knew nothing of each other, so they read no history.

### Nine brokers

A *tenth* or a *third* of a workload has that share of the rate and of the hubs, and for `fleet` of the vans, topics and groups too. Kafka 4.4 is tuned, warmed for 50 to 60 s, and has neither fsync nor tiering.

| | acked MB/s | runs | ack p50, ms | ack p99 | end to end p99 | brokers' cores |
|---|---|---|---|---|---|---|
| `peak` | 300 | 5 | 30 to 35 | **85 to 156** | 115 to 200 | 13 |
| before [uploads were paced](pacing-uploads.md) | 300 | 3 | 29 to 33 | 139 to 162 | 260 to 354 | 11 to 12 |
| on Kafka | 300 | 1 | 484 | 1,348 | 1,316 | 32 |
| a tenth of `peak` | 30 | 2 | 9 | 19 to 22 | 30 | 9 |
| a tenth of `fleet` | 30 | 5 | 11 to 13 | **25 to 44** | **46 to 62** | 10 |
| on Kafka | 30 | 1 | 161 | 424 | 422 | 23 |
| a third of `peak` | 100 | 2 | 12 | 36 to 44 | 57 | 10 to 11 |
| a third of `fleet` | 100 | 3 | 25 to 30 | 123 to 225 | 229 to 324 | 12 to 13 |
| on Kafka | 100 | 1 | 266 | 625 | 31,500 | 33 |
| all of `fleet`'s clients, `--scale 0.333`, from 18 machines | 100 | 1 | 64 | 141 | 214 | 14 |
| `bulk` | 200 | 1 | 13 | 75 | 97 | 8 |

The generator's lag was 2 to 8 ms. Weir's figures from end to end are from the runs in which the machines' clocks had been set to within 1 ms. Kafka's for `peak`, and the last two rows', may be 50 ms out.

`peak` is from six generators' machines. From five, their tunnels were full: in five runs ack p99 was 152 to 205 ms, and consumers fell up to 3.4 s behind. In the two of those that were looked into, the brokers' own part of it was 15 to 50 ms.
All of `fleet`'s clients from five machines did not keep up at all, with a p99 of 19 s.

### 3, 9 and 27 brokers

`workloads/even.toml` at four times its rate gives each broker 9 MB/s, in batches of 10 records. Each has one pair of client threads.

| brokers | acked MB/s | cores a broker | µs a record | ack p50, ms | ack p99 |
|---|---|---|---|---|---|
| 3 | 27 | 0.65, 0.71 | 10.8, 11.8 | 14, 12 | 45, 32 |
| 9 | 81 | 0.70 | 11.6 | 14 | 33 |
| 27 | 243 | 0.70, 0.72, 0.76 | 11.7, 12.0, 12.6 | 22, 20, 16 | 525, 72, 66 |

Six machines generate all three, so they are nine times as busy in the last row. In the run with 525 ms, three brokers took in up to twice the bytes that they should have. That looks like the
resending that [was cured since](catching-up.md), but it did not recur, even before the cure.

### A machine is lost

Nine brokers at full `peak`, with `repair.after=3s`. One is cut off from everything, silently, and the load goes on for 40 s or more.

| the lost broker's neighbours | longest gap | whole again after | ack p99 of the run | end to end p99 | errors |
|---|---|---|---|---|---|
| the least busy | 654 ms | **12 s** | 122 ms | 193 ms | none; 298 requests timed out and were retried |
| the busiest, with five generators' machines | 582 ms | **22 s** | 326 ms | 8.7 s | none; 296 timed out, and 977 were sent on to another leader |

A survivor then leads two shards and sends 300 MB/s, which is all that its link carries. So in the second run, even after the 22 s, one replica or another fell out of sync for a second or so, several times.

Repair took over 30 s at first, because a replica that was behind was sent its entries many times over. [The journal](catching-up.md) has the cure.

### A long run

`scripts/endurance` runs `peak` for half an hour, with retention, a rolling restart, a bucket outage and a replay. Memory, unsealed bytes and p99 must end where they began.
It was run once at `1963bcce`, with default settings but for logs of 20 GB, and **passed**. There were nine brokers of 6 cores, six machines for the bucket and eight for the load.
The rate was 0.7 of `peak`, 210 MB/s. Records were kept for 5 minutes, the bucket was away for one, and 40 groups replayed for three.

All 2.95 billion reads matched, and no client was given an error. Over the whole run ack p99 was 66 ms, and end to end p99.9 was 167. A second's p99 is that of the worst of the eight generators.

| | first calm | rolling restart | bucket outage | after it | replay | last calm | last against first |
|---|---|---|---|---|---|---|---|
| ack p99 of the median second, ms | 72 | 61 | 51 | 58 | 77 | 65 | 0.91 |
| ack p99 of the worst second, ms | 202 | 193 | 100 | 219 | 493 | 417 | |
| longest gap, ms | 350 | 364 | 151 | 280 | 643 | 467 | |
| unsealed, MB | 3,410 | 3,095 | 11,768 | 5,232 | 3,234 | 3,289 | 0.96 |
| mean memory of a broker, MB | 1,623 | 1,367 | 1,910 | 1,904 | 2,028 | 1,734 | 1.07 |
| most memory of a broker, MB | 2,667 | 2,417 | 3,706 | 3,808 | 3,223 | 2,968 | |
| in the bucket, GB | 72 | 71 | 73 | 72 | 71 | 71 | |

- **Each restart** took 5.0 to 7.1 s, from the stop until every replica was in sync again.
- **The replay** ran at 409 MB/s. Its slowest group kept 0.88 of its pace, which **misses** 0.9. On the other seven generators every group kept all of it.
- **Neither calm was undisturbed.** A broker was found to limp about fifteen times in the run, with no fault injected, and leads moved. That may have raised the memory in both.
- No higher rate was tried for so long.

[Two earlier runs failed](long-runs-that-failed.md).

## On one machine

32 virtual cores, loopback, and one disk (1.8 GB/s, 0.1 to 0.3 ms an fsync) that all the logs and the bucket share. Other work kept 12 to 30 of those cores busy, so tails are noisy.

### One broker's share of the fleet

A ninth of the records (33 MB/s in, 200 out), of the vans (4,444) and roughly of the partitions (400). All 300 hubs and
1,200 groups, since each of those talks to every broker. One broker alone, so nothing is replicated.

```sh
scripts/bench --brokers 1 --set log.capacity=2GB fleet --scale 0.111 --set producers.vans.count=4444 \
  --set topics.partitions=2 --set producers.hubs.partitions_each=4 --set consumers.large.members=1 \
  --threads 2 --reader-threads 4 --warmup 4s --duration 10s
```

| | ack p50 | ack p99 | end to end p50 | p99 | fetches/s | broker cores | lag |
|---|---|---|---|---|---|---|---|
| `peak`, the same share | 5.2 ms | 9.1 ms | 8.8 ms | 15 ms | 272 | 1.2 | 0.3 ms |
| `fleet`, two runs | 6.1 to 6.2 | 13.6 to 14.0 | 21 | 38 to 39 | 48,000 | 2.4 | 0.3 |
| `fleet` on another day, before [fetch ticks](the-cost-of-fetches.md) | 4.9 | 8.2 | 20 | 36 | 49,000 | 2.6 | 0.3 |
| the same with them, one quiet run | 4.7 | 7.5 | 21 | 38 | 37,500 | 2.4 | 0.3 |

All 40,300 producers and 1,200 groups were also run against nine brokers, from five generators, at 3% of the rate. The brokers
held 42,000 descriptors in 1.1 GB between them, and all 9 million records matched. Ack p99 was 236 ms and end to end 483. That misses
both targets, but the machine had no processor to spare (lag 37 ms), so it shows only that the whole fleet is served correctly.

### Doing nothing

| | cores a broker |
|---|---|
| 9 brokers, no topics | 0.011 |
| 9 brokers, 44,000 partitions | 0.014 |
| 3 brokers, 1,200 parked fetches on each, renewed every 500 ms, no commits | 0.07 |
| 90 brokers and 100 shards, without topics or with 40,000 partitions | 0.024 to 0.030 |

A parked fetch costs nothing until its wait ends. Waits end together, so that many share each wake-up and each ReadIndex round.
An expiry then takes about 30 µs, much of it in the socket.

### Bad neighbours

Three brokers carry a fiftieth of `peak` while `tests/neighbours.py` attacks one of them.

| the neighbour | it achieves | the others' ack p50 | p99 | lag |
|---|---|---|---|---|
| none | | 6.2 to 6.4 ms | 10 ms | 0.3 to 1 ms |
| Metadata for 4,000 partitions, on 100 connections | 3 GB/s of answers | 6.7 | 14 | 3 |
| connects and resets, on 16 threads | 1,600 a second | 6.3 | 11 | 2 |
| 1,200 groups form, and 4,000 vans connect, at once | | 6.4 | 8 | 0.4 |
| single records of 100 B, without pause | 1.2 million a second | 6.5 | 11 | 1 |
| fetches and never reads, on 50 connections | | 6.2 | 25 | 0.7 |
| records of 1 MB, without pause | 370 MB/s | 9.6 | **23** | 0.9 |
| the same on four connections | 430 MB/s | 12 | **69** | 0.6 |

Those are from before [fair shares](fair-shares.md). Now light users go first, and heavy ones put only about 2 ms of work ahead of them. `weir bench neighbours` measures that.

At the limit of open files, less a reserve for the log, the peers, the bucket and logins, a new client takes the place of the connection that has
been idle longest, and `weir status` says so. Stock clients open [several connections](../docs/sizing.md) for each that they produce on, and it is
the spare ones that go. `tests/operating/test_bad_input.py` holds that, and the bounds on connections and producers.
[Security](../docs/security.md#what-a-client-can-cost) has the bounds for a neighbour who means harm, and what one costs the others.

### A broker that goes silent

Nine brokers carry a tenth of `peak`, from 30 producers, with `repair.after=3s`. One is frozen for good, so its sockets stay open, as when a
machine is lost. The longest gap in acknowledgements was 442 ms, no producer saw an error, and all 5.2 million records matched. Every log had three
replicas in sync again 4.8 s after the freeze. Its three shards had only 1 to 2 MB unsealed then. At `peak` each has up to 256 MiB or a little more.

### Hot spots that move

Nine brokers and ten shards carry a fiftieth of `peak`, with Zipf 1.0, so the hottest partition alone is a broker's fair share. The ranks are shuffled again each
minute. `balance.after` is 10 s, and `balance.above` 100 KB.

The table was written down at `78b82c8a`, and has not been measured again. Since `cbd59953`, [leads wait longer before they move](bugs/leads-that-chased-every-burst.md) at so short a
`balance.after`, and partitions move more often in their place. So the times and the counts of moves may differ now.

| minute | the busiest broker, over the mean | under 1.3 after | at the end | rounds of moves | longest gap |
|---|---|---|---|---|---|
| 1 | 1.82 | 30 s | 1.10 | 5 | 325 ms |
| 2 | 1.49 | 27 s | 1.11 | 5 | 488 ms |
| 3 | 2.61 | 45 s | 1.21 | 7 | 464 ms |

Of 358 moves, one took a partition that had already moved under the same traffic, on to a third shard. In the first two minutes moves stopped once the load was even; in the third they
had not yet. With the default `balance.after`, a hot spot that lasts under five minutes moves no partition, [unless its broker falls behind](../docs/operations.md#uneven-load).

### More brokers

`workloads/even.toml` gives each broker the same connections, batches (3 records) and partitions, and 2.25 MB/s.

| brokers | cores a broker | µs a record | ack p99 | lag |
|---|---|---|---|---|
| 3 | 0.71 | 47 | 8.8 ms | 0.9 ms |
| 9 | 0.64 | 43 | 14 | 3.8 |
| 27 | 0.47 | 31 | 37 | 15 |

Nothing grows, but this is weak evidence. At so low a rate most of the cost is for each entry and each wake-up, and a broker that waits for a processor
makes fewer, larger entries.

Ninety brokers with 100 shards are ready 2 to 4 s after `weir dev` starts. With 40,000 partitions and 10,000 records a second, the largest took 76 MB, the
catalog's log was 0.5 MB, and every record matched. Ack p99 was 130 ms, at a lag of 46.
