# One beat for requests and entries

**Problem.** A twentieth of `peak` took 4.7 cores on nine brokers, and full `peak` 13.9. The aims were 3.3 and 9.6, at no worse a p99 than 8.1 and 10.6 ms.

## Where the time went

These are cores, from `perf` on a shared machine, without LTO.

| thread, or cause | a twentieth | `peak` | half of `peak` on 27 |
|---|---|---|---|
| producers | 1.06 | 4.09 | 6.46 |
| consumers | 0.71 | 1.79 | 2.28 |
| log and background | 0.13 | 1.53 | 2.09 |
| shards | 2.23 | 7.07 | 8.01 |
| of the shards': TCP | 0.30 | 0.69 | |
| wake-ups | 0.24 | 0.61 | |
| the runtime and the driver | 0.17 | 0.49 | |
| Raft and its messages | 0.21 | 0.54 | |
| the log's write | 0.19 | 0.51 | |
| the ledger, the tail and fetches | 0.27 | 1.63 | |

**The roofline.** At a twentieth, 63,000 produces a second at the kernel's 15 µs take 0.95 cores, and about 15,000 fetches take 0.2. Nine idle brokers take 0.45.
Three leaders that each exchange two messages and make two writes in every 1.2 ms take about 0.35. So the floor of this design is about 2 cores, of which entries are a sixth.

The shard threads' profile is flat. By call graph, a turn's own polling, without Raft, applying and fetches, is 4% of them. So only fewer entries and fewer wake-ups could gain much.

## What was built

- **An exact tick.** A producers' thread used to nap for 0.5 ms at a time, and its first post after a tick woke the shard. So a request could wait 1.5 ms at a pace of 1 ms.
  Now the threads nap until the tick, and the last to have read its sockets wakes the shards. A timer just after the naps was rejected: a thread that missed it would cost its requests a whole tick.
- **Shared wake-ups.** The consumers' threads keep to the same ticks, and a paced shard's other timers wait for its next turn.
- **A spare follower.**

These are single runs of 4 s on a quiet machine of 32 cores, with the files in memory. Each cell has the cores, and then the ack p99 in ms. Two such runs can differ by 10% in cores.
In the column for `peak`, each broker had one shard thread, and the machine's host took a little of its time.

| | a twentieth | `peak` | half on 3 | half on 27 | `bulk` |
|---|---|---|---|---|---|
| before, at 1 ms | 5.44, 8.05 | 13.09, 13.3 | 7.23, 8.3 | 20.44, 14.5 | 3.65, 3.7 |
| the exact tick alone | 5.23, 7.83 | | | | |
| and shared wake-ups | 5.16, 7.76 | 12.93, 12.5 | | | |
| at 1.5 ms, the exact tick alone | 4.23, 8.52 | | | | |
| and shared wake-ups | 4.13, 8.54 | 12.31, 12.4 | | | 3.35, 4.0 |
| and a spare | 3.77, 8.47 | 11.52, 11.1 | | | |
| at 2 ms, the exact tick alone | | 11.77, 12.7 | | | |
| and shared wake-ups | | 11.01, 12.3 | 6.06, 9.5 | | 3.03, 5.0 |
| and a spare | | 10.58, 11.5 | 6.10, 9.8 | 17.28, 12.6 | |
| the same at 3 ms | | 10.08, 13.4 | | | |

`lone` is never paced, and its p99 stayed at 1.05 ms.

## Why the pace adapts

We had guessed that an exact tick would pay for a pace of 1.5 ms. It pays for about 1.2 ms, which was the first default. On a thread with time to spare, each further millisecond costs 1.2 to 1.5 ms of p99.
On a full one, 2 ms cost nothing, because cheaper entries shorten the queue. So a broker whose shard threads are over 82% busy takes 2 ms, until they are under 62%.
With 70% and 45%, a twentieth of `peak` had 1 ms more p99 on a shared machine.

## Choosing the default

Three runs of each, in turn on a quiet machine, gave these cores and ack p99s in ms. Tasks then went back to one shard thread later than they do now.

| pace, and on a busy broker | a twentieth of `peak` | `peak` |
|---|---|---|
| 1.2 ms and 2 ms | 3.9 to 4.2, 8.2 | 10.1 to 10.6, 11.1 to 11.3 |
| 1 ms and 1.67 ms | 4.3 to 4.7, 8.0 to 8.1 | 11.0 to 12.2, 10.9 to 11.2 |

A light load should wait no longer than it did before, which was 8.1 ms. A busy broker saves 1.3 cores for 0.2 ms. So the default is now 1 ms, and 2 ms when busy. That pair was not itself timed.

Four threads for clients were tried in `weir dev`, in place of two, with a patch that uses a third only when two are 88% busy.
A jump to three times `peak` had a p99 of 38 ms against 55, in one run each. But twice `peak` on three brokers stayed near 18 ms, and `peak` took 12.2 to 12.6 cores, so that was not kept.

## What was not built

| option | why not |
|---|---|
| One cheap path for a turn with nothing else to do, or fewer turns | It could save 4% of the shard threads at most. |
| No message for the commit index | On a busy log it already rides on the next append. |
| Quiet shards that send nothing | A silent leader would be missed later. All of an idle broker's shard thread takes 0.03 cores. |
| Telling a shard of its write from inside the runtime | The needless wake-up is 2% of the shard threads. |
| A third as many shards as brokers, by default | Half of `peak` on 27 brokers took 15.7 cores with nine shards, and 17.5 with 27. But then only nine brokers could ever lead. |
| A pace that grows with the number of leaders | Every large cluster would pay in p99 at every load. |

## What is open

On a shared machine, at 1.2 ms, a twentieth of `peak` took 4.7 cores in place of 6.1, at a p99 of 13.2 ms in place of 11.5.
With nine logs on one virtual disk, two pairs gave 6.1 and 6.4 cores in place of 6.9 and 6.8, for about 1 ms more p99. We did not separate the spare's part of that from the pace's.
