# The produce path on a full machine

**Problem.** `production` had an ack p99 of 25 ms on 16.7 cores, and `one-shard` 13.6 ms. The aims were about 11 ms on half the cores, and 9.6 ms. **Both were missed.**
The generator itself sent 5 to 10 ms late in `production`, so part of the figure was not the brokers'.

The timed runs are from a virtual machine of 32 EPYC processors. Its host was busy, and took up to eight of them away. Each table says how many.

## Measuring the brokers alone

Each row is one run of `production`, for 8 to 35 s.

| the generator's senders | stolen | their lag p99, ms | ack p99, ms |
|---|---|---|---|
| among the brokers | 5.4 | 35.8 | 105 |
| on ten processors, with the readers, the bucket and the relay | 3.0 | 7.8 | 41 |
| the same, with the cheaper relay | 0.7 | 9.5 | 36 |
| the same ten, and in real time | 0.9 | 1.7 | 32, but readers fell 10 s behind |
| among the brokers, in real time | 4.3 | 1.4 | 148 |
| the same, twice on a quiet host | 0.2, 0.1 | 0.4, 0.4 | 89, 83 |

Those programs need over nine processors, so ten of their own only moved the queue. In real time the senders are punctual, and we chose that at first, blaming the host for its p99.
That was wrong. On a quiet host the brokers' threads waited for 21 processors while 7 were idle, we think behind the senders. **So neither way was kept, and the generator is still late in `production`.**
The relay now looks at its sockets on a timer and goes by the kernel's stamps, so no broker pays to wake it. It took 1.35 cores where it had taken 1.85. It ran in real time in all these runs, and was not timed again without that.

**`scripts/costs` had counted the wrong seconds.** It began at the line that names the run, and so took in the logins and the warm-up. That was the 0.1 to 0.3 cores of the login threads, which use none under load.
The figures by thread in earlier entries are too low for the same reason. The brokers' total never came from there.

## Where the time goes

These are cores in the measured phase. The waits are for a processor, and the kernel counts a wake-up's delay among them.

| threads | `one-shard`, running | waiting | `production`, running | waiting |
|---|---|---|---|---|
| producers | 2.6 | 0.1 | 3.6 | 5.8 |
| shards | 2.0 | 0.1 | 5.7 | 7.0 |
| consumers | 2.1 | 0.5 | 2.8 | 6.7 |
| log | 0.3 | 0.1 | 0.8 | 0.9 |
| background | 1.1 | 0.3 | 1.4 | 1.6 |
| stolen by the host | 3.1 | | 4.7 | |

In `production` a thread waits for a processor longer than it runs. That run, and the trials below, had the senders in real time. With those on other processors and 0.7 stolen, the brokers' threads still waited for 7.9.

In `one-shard` the queue is at the leader's four producers' threads, which take about 50 µs for a request. In a quiet run they stayed awake for 0.5 ms at the median and 3.4 at p99.
So the last of them told the shard of a tick 1.3 ms late at the median, and most entries left on the shard's own deadline. The shard's turns took 0.16 ms, and 1.2 at p99.
The wait for an entry is counted for its oldest batch, from when the shard takes it. Without frames it reads 0.25 ms in place of 0.9, but the whole wait is longer: the batches lie in a busier shard's mailbox, where nothing counts them.

**A lean event loop was not built.** This is a profile of the producers' threads, in percent, on a crowded machine.

| | `one-shard` | a fifth of `production` |
|---|---|---|
| the kernel | 18 | 33 |
| zstd | 29 | 3 |
| parsing, validating and routing | 18 | 15 |
| TLS | 8 | 9 |
| the connection's own logic | 5 | 8 |
| tokio and the clock | 3 | 8 |
| copies and allocation | 9 | 8 |

A loop of our own could save the runtime and perhaps half of the connection's logic. That is an eighth of these threads at most, and 3% of the brokers. A request already makes one read and one write, and [io_uring gained nothing](threads-for-clients.md#io_uring-did-not-earn-a-place).

## Trials

A trial build changed its ways every half second, on all brokers at once, and timed each acknowledgement from the socket. So linger is not included.
Each cell is the median of 5 to 12 such spells: the p90 in ms, and then the cores. Like spells differ by about 0.5 ms in `one-shard`, and by 3 in `production`.

| | `one-shard`, 3.1 stolen | `peak`, 5.6 stolen | `production`, 4.7 stolen | `light`, quiet |
|---|---|---|---|---|
| unchanged | 11.2, 8.0 | 15.1, 13.6 | 41.6, 14.5 | 4.2, 2.55 |
| a pace of 1 ms, however busy | 11.0, 8.2 | 15.9, 13.7 | | |
| a pace of 0.75 ms | 10.2, 8.3 | | | 3.8, 2.86 |
| a pace of 0.5 ms | | | | 3.6, 3.16 |
| half of the threads suffice for a tick | 10.2, 8.3 | 16.2, 13.8 | 44.9, 14.3 | |
| a thread that is awake at the tick counts as having looked | 10.9, 8.1 | 15.1, 13.7 | 41.2, 14.3 | |
| naps of at most 0.2 or 0.3 ms | 10.4, 8.3 | 13.2, 14.0 | 45.6, 13.9 | |
| no frames | 13.8, 7.7 | | | |
| [overlapping writes](writes-in-flight.md) | 10.3, 8.2 | | | 4.0, 2.97 |
| producers' threads ask for turns of 0.1 ms | 9.4, 7.9 | 13.6, 14.0 | 44.5, 14.0 | |

Other numbers of threads were tried in two runs that lost over six processors, which show nothing. The likeliest changes then ran twice on a quiet host, with 11 to 16 spells for each cell.

| p90 in ms, and cores | `one-shard` | `peak` | `production` |
|---|---|---|---|
| unchanged | 8.1, 7.7; 7.3, 7.2 | 10.2, 19.1; 5.8, 14.1 | 33.8, 16.6; 33.0, 16.7 |
| producers' threads ask for turns of 0.1 ms | 8.1, 7.7; 7.5, 7.1 | 9.9, 19.1; 6.1, 14.2 | 35.3, 16.2; 36.0, 16.7 |
| they and the shards' ask for 1 ms, and the consumers' for 5 | 8.3, 7.7; 7.2, 7.2 | 9.8, 18.9; 5.6, 14.0 | 34.3, 16.2; 31.6, 16.3 |
| turns of 0.1 ms, and naps of at most 0.25 ms | 7.0, 8.1; 6.3, 7.5 | 10.1, 19.5; 5.9, 14.6 | 39.3, 16.3; 37.6, 16.6 |

So the gain of short turns had been noise, and nothing was changed. The first `peak` had nearly twice the requests of the second, as when its leads are spread.
**Short naps are the one lead.** In `one-shard` they took the p99 from 14.5 to 11.0 ms, and from 9.4 to 8.0, for 4% more cores. They gain nothing in `peak` and lose in `production`, so they need a rule that knows when processors are idle.

## What stands in the way

- **`light` sets the floor.** Its p99 is 9.6 ms, of which 5 are linger. A commit takes 2.6 ms where the model allows 1.7, so the aim for `one-shard` leaves its load no time at all.
- **`production` does not fit this machine.** Brokers, generator and models run on 24 to 26 of its 32 processors, and its p99 followed the host and the generator more than anything that we changed in the broker.
- **The cost is spread thin.** Outside zstd, no function has 4% of the producers' threads or of the shards'. Tripling the pace saved under a tenth of the cores, so it lies with batches and fetches, and not with entries.
