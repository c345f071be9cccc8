# Gathering leads on few brokers

## The problem

The same load cost more on more brokers. Full `peak` took 19.5 cores on nine brokers with nine shards, and 13.4 with three shards.
A producer sends a request to every leader in every linger, and each leader wakes its followers for every entry. But three shards give up the capacity of six brokers.

## What there is to gain

Fixed placements were timed first, with the planner off. Nine brokers carried a twentieth of `peak`, on 16 cores of a crowded machine, for 3 s each.
The second column of cores is from after a broker's shards came to share a tick.

| shards in use | leaders | brokers with busy replicas | thousands of produces/s | cores at b988c235 | cores with shared ticks |
|---|---|---|---|---|---|
| 9 | 9 | 9 | 82 | 9.8 | 9.4 |
| **9** | **3** | **9** | 63 | 7.6 | 6.0 to 6.8 |
| 9 | 3 | 3 | 63 | 6.6 | 6.3 |
| 3 | 3 | 9 | 63 | 5.5 | 5.1 |
| 9 | 1 | 3 | 37 | 3.9 | 4.3 |
| 1 | 1 | 3 | 37 | 2.6 | 3.2 |

About one core of each figure is what nine idle brokers take. So the number of leaders counts most, the number of shards next, and where the followers are least.
One leader beats three by a third. It was not built, because every zone is to have a leader, and because the loss of that one broker would pause every partition.

## Three designs

| | what moves when the load rises | how long that takes | |
|---|---|---|---|
| **Gather the leads** | leads, to replicas that are in sync | 0.35 s to notice, and 10 to 400 ms a transfer | the default |
| Gather the replicas too | each shard's unsealed log, two shards at a time | not done after 18 s | [a patch](patches/gathering-replicas.patch) |
| Use few shards | partitions, 32 in a round of 5 s or more | not done after 18 s | [a patch](patches/few-shards-in-use.patch) |

A load was made to jump tenfold, to 60 MB/s, on links of 70 MB/s. These are single runs on a very crowded machine, where nine leaders that never moved had a p99 of 480 ms.

| design | acknowledged, MB/s | ack p99, ms | in the last second, ms |
|---|---|---|---|
| nine leaders all along | 57 | 480 | 236 |
| **gather the leads** | 59 | 450 | 362 |
| gather the replicas too | 44 | 8,155 | 8,155 and rising |
| use few shards | 45 | 6,197 | 7,311 and rising |

So the last two buy their gain with slack: what would relieve a link must go through that link. Both patches only spread, and never gather again. Each also leaves the logs of most brokers empty, so an outage of the bucket fills those in use three times as soon.
Keeping a topic on few shards was not built apart from that: each of `peak`'s producers writes to 40 partitions that are drawn from all the topics, so it would reach every leader all the same.
Forwarding was not built either. A stub of it had gained 10% at best, against nine leaders.

A broker can lead only the shards that it has replicas of, and replicas are spread evenly so that disks are. So **leads alone cannot get below a third of the brokers.** That is three of nine, but nine of 27.

## The host decides, and not the planner

The first plan was for the planner to reorder each shard's replicas. But it hears of traffic in windows of 2 s, needs a commit in the catalog, whose entries wait in the same full link, and forgets everything when the catalog's leader changes.
And all its rules for load compare a broker with the mean, so they would have undone the gathering.

So the catalog still says where the leads would be if they were spread, and the planner still keeps that even. Gathering is a layer above it: one list of shards in the host's heartbeat.
The host knows its own waits every 50 ms. If it dies, its offer dies with it. Each host decides alone, so a hot shard spreads only its own three.

A new cluster starts gathered, so that a load which fits sees no transfer at all. At first the first replica of a new shard sometimes campaigned before it had heard the offer, and handed the lead over 3 s later.
Now no first replica campaigns early in a cluster that has hosts.

## The signal

Nothing tells a broker what its link or its disk can carry, so the signal is a queue that lasts. Each tick of 50 ms takes the longest wait of a batch or a write, and subtracts what a typical peer would add.

- **The peers' disks are subtracted.** A shard's three replicas write the same bytes whoever leads, so spreading does nothing for disks that are all slow.
- **The peers' waits for a processor are subtracted,** six times over. That was added after a machine whose host took a quarter of its time spread all nine leads at once, and so had more work than before.
  A peer is about 1 ms late for its ticks on an idle machine, and was 4 to 20 ms late on a crowded one.
- **Threads for clients** first counted as full when they were awake for 90% of the time. That fired at full `peak`, which they carried: a busy thread does more in each turn. Then one must not have slept for 100 ms, which was [still too soon](#false-alarms-at-three-times-peak). Now it is 500 ms.
- **A longer wait under a load that had not risen** was tried, to forgive hiccups. On links of 120 MB/s the hosts coped until their first uploads began, 4 s into the load. They then took over a second to give way, and the worst acknowledgement took 1 s. It was dropped.
- **The usual test of a transferee failed just when it was needed.** Behind a full link the majority commits through the quicker follower, and the other is never within 100 ms. One shard of each host stayed for 2 to 3 s.
  Under pressure it is now enough that the follower is in sync, and all six leads had moved within 0.6 s.

Replay, sealing and connections have limits that no acknowledgement shows, so each has a plain threshold. Those were reasoned, and only the one for connections has been run.

## What it came to

These are single runs with `balance.gather` on and off, on 16 cores of a crowded machine. Trust the cores more than the latencies.

| load on nine brokers | gathered | off |
|---|---|---|
| a twentieth of `peak`: cores | 6.0 | 9.4 |
| a quarter, on disks of 60 MB/s: ack p99, ms | 99 | 249 |
| a quarter, on links of 55 MB/s: p99 in each of the first four seconds, ms | 474, 766, 88, 82 | 114, 68, 80, 85 |
| 0.4, with the busiest broker killed: longest gap, ms | 366 | 188 |

In that last run the three elections ended within 7 ms of their start, and the p99 was 291 ms in the second before the kill, so the gap may be the machine's.

One leader alone was given a jump from 5 to 300 MB/s, which is a host's share of three times `peak`. It carried that, with a p99 of 59 to 417 ms in the first second and 18 to 35 ms in the third.
Four threads for clients in place of two made no steady difference over three pairs of runs, so `weir dev` gives a host the threads of a broker in a cluster of three.

Half of `peak` took 17.2 cores on 27 brokers with nine hosts, 13.6 with all the replicas on nine of them, and 10.2 on three brokers. That was before shards shared a tick, on a machine that lost some of its time to its host.
So leads alone give a ratio of 1.7, and the target of 1.5 needs the replicas gathered.

## False alarms at three times peak

On a quiet machine of 32 cores, `peak-thrice` had a p99 of 60, 87 and 372 ms, with single seconds of up to 595 ms, where b988c235 had a steady 90 to 103.
`peak-jump` had a longest gap of 215 to 318 ms, against 106 to 123. We laid the brokers' logs beside each second's latency, with logs and bucket in memory. The jumps here were measured for 5 s, and not for 12.

| variant | three times `peak`: p99, and longest gap, in ms | the jump: the same |
|---|---|---|
| a thread is full after 100 ms awake | 130 and 319, 68 and 215; both spread | 53 and 90, 62 and 92; neither spread |
| the same, and shard threads are balanced every 15 ms | 127 and 248; it spread | 70 and 226, 69 and 104; both spread, the last as the load ended |
| hosts never spread | 53 and 78 | 58 and 83 |
| `balance.gather=false` | 59 and 76 | |
| **a thread is full after 500 ms awake** | 79 and 114, 54 and 79, 51 and 67; none spread | 61 and 89; it did not spread |
| 100 ms, and three client threads in place of two | 44 and 64, 45 and 64; 72 and 215 in one that spread | 65 and 104, 47 and 67 |

**Every gap of over 200 ms was in a run that spread,** and nearly every spread was for "a producers' thread is full". The hosts were keeping up.
Their threads had been awake for over 100 ms at 54 to 74 of 170 looks, but for over 500 ms at two at most. With one client thread, which is really too few, that was 11 to 20 looks, and up to 1.5 s.

A transfer took 10 to 20 ms. But thousands of produces were refused and sent again, and the requests doubled on a machine that had no processor to spare. Unsealed bytes rose to 3 GB for some seconds after a spread, so sealing was an effect and not the cause.
We had also suspected that shard threads spread too slowly after a jump. Balancing them more often gained nothing.

The longer limit notices a full thread 0.4 s later. With one client thread, the jump spread after 1.4 s in place of 1.0 to 1.4 s, and its p99 was 209 ms in place of 232, in one run each.
A third client thread is quicker than two, but takes 1.3 more cores and leaves the signal as it was, so `weir dev` keeps two.

**The first run on a fresh virtual machine proves nothing.** Both such runs had a p99 of 12 s, one with gathering and one without, and over 20 cores in the kernel. Probably the machine's own host was supplying its pages.

These are still open:

- A spread that is needed still costs a gap of 200 to 470 ms. We did not find where that goes beyond the transfer.
- One run spread for "history is being replayed", though nothing replayed it. Its consumers had probably fallen behind the log. Another host spread for a queue, in a machine's second run.
- Killing the busiest broker at `peak` gave a gap of 173 ms and a p99 of 29 ms, against 114 and 19 with gathering off, in one run each. The elections took under 10 ms, and one follower won all three shards.
- Thin links were not timed again.

## What it costs

- When a load outgrows a host, two thirds of its partitions change leaders at the worst moment. On thin links that is about two bad seconds, which nine leaders would not have had.
- The loss of a host pauses three shards, for the same one election.
- A load that was too much is tried again after an hour, then after two, and so on up to 16. Each try that fails costs those two seconds again.

## The thresholds in full

From six brokers on, about a third of them lead all the shards, and the others only follow. Clients then send far fewer requests, so the same load takes less processor time and waits less.
These *hosts* are at least three, and there is one in each rack. A new cluster starts that way.

A host gives its shards back to their usual leaders, and logs why, as soon as one of these has lasted:

| on the host | for |
|---|---|
| Entries for two peers queue for its link. Uploads then give way too, until a log is 40% full. | 25 ms |
| Batches or writes wait 60 ms longer than they would at another broker. | 0.35 s |
| They wait 15 ms longer. | 1.4 s |
| A thread for clients never sleeps. | 1.2 s |
| Half of the connections that it can have are taken. | 0.7 s |
| Sealing is behind although the bucket answers, or consumers replay over half of `cold.memory` in a second. | 0.7 s |
| It [limps](limping-brokers.md). | no time |

That copies nothing, so all the brokers' capacity is there within a second. The host takes the shards again once their load has been a third lower for `balance.after`.
If the load stays, it tries again after twelve times as long. Each time that it has to give them back, both waits double, up to 16 times. A host that was restarted waits for `balance.after`.

- The loss of a host pauses three shards for one election, where the loss of any broker would otherwise pause one. The loss of another broker pauses none.
- A host sends up to three times as much as the average broker. Where bandwidth is a credit that runs out, or every change of leader is costly, as [with KafkaJS](../docs/clients.md#kafkajs), set `balance.gather = false`.
