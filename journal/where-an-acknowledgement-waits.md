# Where an acknowledgement waits inside a broker

**Problem.** At half `peak` on three brokers, ack p99 had risen from 9.0 to 9.6 ms. [Pacing a shard's mail](wake-ups.md) had bought a fifth of the CPU at a small load
with up to a millisecond, and that looked like a trade-off. Linger is 5 ms of the p99, and the generator's naps about half a millisecond.

**How we measured.** Two runs of one binary differ by 7% in CPU and by milliseconds in p99, which is more than any one of these changes.
So a trial build switched between the variants every second, within one run. Each cell is the median of 5 to 8 such seconds, on a 32-vCPU EPYC with the files in memory.
That hides rare stalls, so [the whole runs](threads-for-shards.md#the-whole-table) are the result, and these only chose the design.

## What we found

**The pace was not the one that was set.** The log made 650 writes a second under a pace of 0.9 ms. Tokio's timers count whole milliseconds, and both the deadline and
the wait are rounded up. While every request woke the shard, that did not show. So most of the saving from paced mail was just half as many entries.
And the timer fired at no particular moment of the producers' naps, so a batch waited for both.

**With no pace at all the p99 was still 8.4 ms,** for 11 cores. The rest was the shards' thread, which is over 80% busy. An entry passes through such a thread four times,
and each time its outbox left only after the rest of the turn's work: a follower's applying, or a leader's fetches.

## What was kept

Each row includes those above it.

| ack p99 in ms, and cores | 3 brokers, half `peak` | 3 brokers, `peak` | 9 brokers, a tenth |
|---|---|---|---|
| before | 11.0, 8.3 | 11.6, 10.6 | 9.4, 8.6 |
| A follower writes before it applies, and a leader sends before it serves fetches (cf3aa99) | 9.7, 8.3 | 11.0, 11.0 | |
| The first mail after the pace wakes the shard (6d5bfa5) | 9.1, 8.4 | 10.3, 11.1 | 8.4, 9.7 |
| Answers end a client thread's nap (6d5bfa5) | 9.1, 8.5 | 9.7, 11.2 | 8.0, 10.0 |

The second row also had two changes that later showed no effect, the first two below. Every row has [connections gathered](client-threads-in-use.md).

So paced mail as it was did cost 0.8 ms at full `peak` too, and saved nothing there. Now an entry leaves just after a look at the sockets, and needs no precise timer.
More entries still cost more CPU, most of all at a small load. But the same CPU buys a better p99: with a pace of 1.3 ms, and consumers' naps of 2 ms, the nine brokers gave 8.8 ms for 8.5 cores.
The default stays at 0.9 ms, since latency comes first.

## What made no difference

Half `peak`, eight seconds each. Unchanged, it gave 8.9 ms and 8.05 cores.

| change | ack p99, ms | cores |
|---|---|---|
| without prefetching a fetch's partitions (the others had it; it was not kept) | 8.7 | 8.09 |
| a turn serves 128 partitions of fetches, not 2,048 | 8.8 | 8.35 |
| consumers' threads nap for 2 ms | 8.9 | 8.08 |
| producers' threads nap for 0.7 ms | 9.1 | 8.23 |
| a pace of 1.2 ms | 9.1 | 7.97 |
| **bundles:** a thread copies its small batches into one buffer | 8.8 | 8.08 |
| no gathering at all: each request is posted to its shard at once | 8.7 | 8.25 |

Bundles did nothing at full `peak` either (9.6 against 9.7 ms, 11.2 cores each), nor at twice that (33 against 30 ms). So they stay removed.

**io_uring was not tried again.** [A probe](threads-for-clients.md#io_uring-did-not-earn-a-place) had shown that the cost is TCP itself. The counters agree that no packet is wasted:
of 1.56 million segments, 7,000 were bare acknowledgements. Responses cannot share a write, since a connection seldom has two requests in flight.

## A wrong guess: a shard should leave a thread that is 92% busy

At half `peak` the variants fell into two groups, of 8.4 and 9.6 cores. We take the second to be those in which the leader had moved to a second thread, and not come back:
in a later run with moves all but forbidden, every variant took about 8.1. At 0.65 of `peak`:

| leaves above, returns below | ack p99, ms | cores |
|---|---|---|
| 92%, 87% | 9.5 | 9.6 |
| **97%, 95%** | 9.3 | 9.6 |
| 99%, 110% | 10.1 | 8.9 |

## What is left

The goal of 8 ms at half `peak` needs the broker's part under 2.5 ms. The goal of 1.5 times the MB/s a core is far off. The producers' threads take 3.6 of the 8 cores,
over half of that in the kernel, for requests whose number the clients choose. Elsewhere the profile is flat, and what stands out in it is waiting for memory and waking threads.
