# Telling a full broker from a sick one

Uploads and fetches have since stopped giving way by a rate, and go through [a send window](one-send-window.md) instead.

## The problem

One partition that filled 70% of a link got its leader called a limper. Its shard went to a neighbour, which then limped too, and no partition moved for half a minute.
A leader that stood still for 20 to 50 ms twice a second was never named, though it doubled the p99. So the detector blamed load, and missed a fault.

Both have one cause. A peer's probe sees only that a broker is late. Why it is late is known to that broker's kernel, so the broker now says so, and its peers still judge.

| the broker says | from | so it is |
|---|---|---|
| Its link is full, and carries about as much as it did. | the queues of its sockets to two peers, and its own count of what it sends | full, unless it leads clearly less than the mean |
| Its link is full at under 60% of that. | the same | judged by probes, as before |
| It has stood still, and neither ran nor queued for a processor meanwhile. | two threads' clocks, and the scheduler's times | sick, if that is 2% of the time beyond three times what the others have |

*Full* is one predicate with three uses: no verdict for the link, fetches give way to replication, and the planner takes the broker to be behind.
It replaced a guess from the rates alone, which excused a broker only above 1.5 times the mean, and never for one hot partition.

## Options

| option | verdict |
|---|---|
| Mark replication's packets with a priority | Reasoned only. A token bucket or a cloud's allowance ignores it. |
| Hold fetches back on any full link | Reasoned only. A link that has shrunk to a third would still acknowledge, so nobody would replace its broker, and its consumers would starve. |
| Let fetches fall as far as uploads do | Reasoned only. Producers that send all they can would starve every consumer. So fetches keep as much as replication takes. |
| Uploads give way, then fetches | Built first. See the second row below. |
| **The same, but while partitions are leaving, uploads go first and fetches keep half** | Kept. |
| Take a longer round trip as the sign | Not built. It would see the queue sooner. But delayed acknowledgements and noisy networks lengthen it too, and a false sign holds back consumers. |
| Judge by the leader's own slow acknowledgements | Reasoned only. Followers have none to compare, and a broker that has lost its leads looks well and gets them back. |
| Count the stalls that probes meet | Reasoned only. One probe in 50 ms meets under half of them, and cannot tell a stall from a busy thread. |

**The wrong guess** was that uploads can always wait. A move pauses its partitions until all that their shard has is sealed. With uploads at their floor, three freezes in a row ran into their limit of 2 s.
The uploads that a move waits for were also not counted as sent, which is the likely cause of the one verdict in that run.

## What was measured

Nine brokers on links of 60 MB/s with 20 ms of queue carried 35 MB/s, which three groups read. One partition then added 7 MB/s for a minute. These are single runs on a machine with a load average of 260 to 430, whose calm p99 was 11 to 14 ms.

| build | the others' ack p99, ms | seconds over 100 ms | the hot partition's p99, ms | leads moved for slowness |
|---|---|---|---|---|
| before | 4,164 | 32 | 21,529 | several |
| uploads give way, then fetches | 558 | 16 | 3,582 | 1 |
| **uploads go first during a move** | 50 | 2 | 385 | 0 |

In the last run both rounds of moves were over after 14 s, and the next 25 seconds had a p99 of 10 to 16 ms. It then rose to 20 to 90 ms as the machine's load did.

On a quiet machine, with 5 ms of queue, each build ran `scripts/full-links hot --lasts 40` three times in turn. The calm p99 was 8 to 10 ms. The host took processors from the last run.

| build | the others' ack p99, ms | the hot partition's, ms | elections |
|---|---|---|---|
| before | 347; 2,886; 739 | 4,182; 9,847; 6,857 | 4; 8; 4 |
| after | 23; 23; 38 | 49; 50; 65 | 0; 0; 0 |

So the target of twice the calm figure is **missed** over those 40 s, at 2.6 to 3.8 times. The p99 is back at the calm figure after 12 to 14 s. Until then it is 20 to 50 ms, and about 350 in the second of the first freeze.

These are single runs, on a machine whose calm p99 was about 100 ms.

| run | result |
|---|---|
| `scripts/limp stalls` | The broker was named after 3.9 s, and lost its lead once in 14 s. |
| `scripts/limp link mtu` | The broker was still named after 0.5 and 0.4 s. |
| `scripts/full-links thrice`, before | There was no election, and the cluster took 93 to 115 MB/s. |
| the same, after | There was no election, and it took 98 to 137 MB/s. |

## Replays

Fetches give way at the socket, so it does not matter whether their bytes came from the log or the bucket. A review found that a connection learns of a limit only after a write, and that each such write was booked in full.
So 400 writes of 1 MB under a limit of 10 MB/s booked the link for 40 s, though the limit lasts 8. A turn is now at most a second away, which lets each connection write 64 KiB a second whatever the limit.

Each build ran `scripts/full-links replays --lasts 16` three times in turn, at a load average of 120 to 170 on 32 cores. The calm p99 was 16 to 70 ms.

| build | ack p99, ms | elections | the least that the cluster took of 35 MB/s |
|---|---|---|---|
| 987be365 | 9,191; 1,467; 7,352 | 0; 2; 3 | 9; 24; 9 |
| fetches give way | 528; 277; 424 | 0; 0; 0 | 33; 33; 34 |

So producers keep their rate, but still wait several times as long. The replays pay for it: in the first pair they read 80 MB/s, against 264, which leaves much of the links unused.
Consumers at the tail get no more than any replay does, and fell 14 s behind with either build.

On three healthy brokers that took `workloads/even.toml` at scale 3, a produce cost 194, 206 and 249 µs of processor time, against 205, 212 and 223 at 987be365. That machine was too crowded to show a difference of under a tenth.

## What it meets

- **An upgrade.** The three new fields are sent only at cluster version 7. Until then the old guess from the rates applies (`node/version_6.rs`), and fetches do not give way. The first build dropped that guess at once, and was reverted for it.
- **A move, and a slow bucket.** Fetches stay at their floor only while the link has been full in the last 4 s, so a move that waits for the bucket does not hold them.
- **A replay.** Cold reads give way like any fetch, but the balancer does not count them as load, since they do not follow a shard's partitions for long. They do count in what a full link carries, or a light leader whose link they had filled would pass for faulty.

## What is left

- A link's own queue fills before any socket's does. So the hot partition's neighbours wait for that queue, which was 20 ms here, until they have left.
- Consumers at the tail do not go before replays, and the limit on fetches leaves part of the link unused.
- A round moves 23 partitions of a shard. A shard with thousands is protected by fetches giving way, and not by moves.
- A link that has lost a fifth of its speed or less passes for full. Its consumers then lag, and no broker is named.
- A stall that is spent in the queue for a processor, as under a container's limit, is still found only by probes.
- The simulator has no model of a link's queues or of the scheduler, so it runs neither signal.

## On separate machines

**The questions.** All of the above had modelled links and one scheduler. Nine brokers, with the stores and generators of [the first trial](where-the-time-goes.md#the-machines), are the fewest that answer these.

1. Do fetches give way beside 400 replays that fill real links? If not, is the sign of a full link ever given there?
2. Does the new judgement do harm on noisy machines: in the main job, beside a hot partition, or when a rack is lost and returns?
3. Where does the main job's time go now, beside `a3d1acb5`?

The build is `32b3f2e4`, and "before" is `987be365`. Some runs used a copy that also logs the sign once a second. Hosts took 1 to 2 of a broker's cores on average, and up to 4.7.
The links are tunnels with packets of 60,000 bytes, under BBR. So a connection's smallest window is 240 KB, and **an ordinary network may behave otherwise.** No run found a lost or altered record.

### Replays are not cured

Producers offered 146 MB/s to 4,000 partitions, three groups read the tail, and 400 groups asked for 3.7 GB/s for 20 s. Before the replays began, a second's ack p99 was mostly 50 to 200 ms.

| build | ack p99, ms | end-to-end p99, s | MB/s acknowledged | MB/s replayed | elections |
|---|---|---|---|---|---|
| before | 10,240; 7,516 | 14; 14 | 128; 131 | 2,228; 2,309 | 5; 5 |
| fetches give way | 7,184; 5,706 | 13; 14 | 135; 138 | 2,283; 2,000 | 4; 8 |
| a trial that paces readers of the bucket | 1,294 | 8 | 144 | 1,584 | 2 |
| and every reader whose answer has over 500 KB | 381 | 17 | 146 | 991 | 2 |
| only readers whose records are over 5 s old | 3,365; 649 | 14; 4 | 145; 146 | 1,161; 1,461 | 4; 2 |

**The sign is hardly ever given.** In the first run it came at 236 of 18,162 looks, while round trips were 100 to 250 ms longer than their shortest.
The likely reason is that a broker replicated only about 10 MB/s, which mostly fits its peers' windows. So the bytes wait in the link, and not in the sockets.
Links that were capped at 80 MB/s did no better. One broker of nine gave the sign, and ack p99 was 3.5 s beside 43 MB/s.

**The trials go by the peers' round trips.** Every 100 ms they take the least that any peer's smoothed round trip has exceeded its shortest. Above 20 to 35 ms the replays' rate falls by 7 to 10%, and otherwise it rises by 3 or 4%.
That does see the queue, and producers keep their rate. None was kept, for three reasons.

- A machine whose host takes its cores shows 15 to 45 ms with no replay at all. Its replays then stay at their floor, of 20 or 50 MB/s.
- A consumer of the tail that falls behind once can be taken for a replay, and then shares that rate with 400 others.
- The last trial's two runs differ fivefold, and its cost to a healthy cluster was not measured.

### A hot partition gains or loses, by what is the limit

These brokers had 6 cores, and took an even 33 MB/s, whose calm p99 was about 50 ms. One partition was then offered more for 30 s, and six groups read it.

| 80 MB/s, on links of 400 MB/s or more | the others' ack p99, ms | the hot partition's MB/s | its ack p99, s | its readers' MB/s |
|---|---|---|---|---|
| before | 256; 156 | 63; 67 | 6.7; 4 to 6 | 239; 266 |
| fetches give way | 166; 187 | 60; 62 | 10.2; 7.0 | **86; 172** |
| a trial in which they do only behind 25 ms of queue | 130; 146 | 74; 74 | 3.9; 3.0 | 214; 270 |

**Here the sign is false.** It was given at about half of all looks, while the link carried 240 MB/s and had 5 to 15 ms of queue. The limit seems to be the one connection to each follower. So readers were held to replication's rate, and producers gained nothing.
The hot partition was checked in full only in the trial's runs. Three others ended before its readers had caught up, and the parts of the fourth were not merged.

| 8 MB/s, on links capped at 80 MB/s; one run each | the others' ack p99, ms | the hot partition's, s | its end-to-end p99, s | leads moved for slowness |
|---|---|---|---|---|
| before | 3,398 | 4.5 | 8 | 0 |
| fetches give way | 333 | 1.0 | 29 | **25** |
| that trial, with old records paced too | 484 | 1.6 | 21 | 10 |

**Here producers gain tenfold, but leads flap.** Most moves came after the hot writer had stopped, while its readers caught up. Three shards then went round their three voters every 2 s, for 16 s.
The likely cause is the missing sign again: readers alone fill the link, so each new leader passes for sick. A longer queue as a second condition was not kept, since it would undo the gain on the modelled links, which have 5 ms.

### The main job, and a lost rack

At a tenth no lead moved in [three runs](where-the-time-goes.md#the-third-table). The median generator's p99 was 75 to 95 ms, against 129 in one run of the build before.
Neither build carried a third on these machines. This one took 284 of 330 MB/s and replayed 506, with one election. The one before took 292 and replayed 345, with four. Those are single runs.
At a third, four brokers counted as full for 7 to 14% of the time, on links that carried 190 to 300 MB/s.

A rack was cut off and lost its power at 33 MB/s, and started again 15 s later. The longest gap between acknowledgements was 0.48 s, ack p99 was 49 ms, and the sign was never given.
Some readers were 19 s behind, as in the first trial. Two leads moved in the 45 s after the return.
