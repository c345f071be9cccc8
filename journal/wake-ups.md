# Counting a broker's wake-ups

**Problem.** Nine brokers take about as many cores at a tenth of `peak` as three take at half of it, and 35 to 40% of that is the kernel's.
The goals were half the cores at a tenth, and 1.5 times the MB/s a core at half, with no worse an ack p99. **Both were missed.**
One kind of wake-up was pure waste, and is gone. Most of the others buy latency.

Unless a table says otherwise, it is from a 32-vCPU Xeon at load averages of 70 to 170, with files in memory. There the same run's CPU time
varies twofold from minute to minute. So two clusters ran at the same moment, each of one broker with two producers' threads, and
even such pairs differ by 10%. Trust the counts.

## What happens in a second

Thousands a second, summed over the brokers, from `perf stat --per-thread` on tracepoints. A crowded machine batches more than a quiet one.

| | 9 brokers, idle | 9 brokers, a tenth | 3 brokers, half |
|---|---|---|---|
| cores | 0.6 | 6.6 | 7.6 |
| produces | 0 | 130 | 128 |
| reads of producers' sockets | 0 | 131 | 138 |
| fetches | 0.8 | 17 | 13 |
| writes to peers | 3.7 | 23 | 7.5 |
| `pwrite`s on the log's thread | 0.4 | 21 | 9.4 |
| context switches: producers' threads | 0.1 | 21 | 7.3 |
| context switches: shards' threads | 4.8 | 16 | 14 |
| context switches: log | 0.3 | 13 | 4.9 |
| context switches: consumers' threads | 0.8 | 8.7 | 7.3 |
| all system calls | 17 | 461 | 376 |

This ruled out most of our suspects.

- **Reads that find nothing** are rare. A produce is one read and one write, and an `epoll_wait` serves 6 to 16 of them.
- **Commit notices** already ride on the next append while a log is busy, and a lane's messages already share a write.
- **Idle traffic** is heartbeats, probes and confirmations of reads. To slow the first two would slow the finding of faults. It is under a tenth of the CPU at a tenth of `peak`.
- **The number of produces is the clients' choice.** It is connections divided by linger, whatever the rate. A broker can lower it only by holding
  answers or by throttling, and either adds the same time to the acknowledgement. Reasoned only.

## Kept: requests do not wake a paced shard

A busy shard proposes an entry every 0.9 ms. In between it only queues batches, and a read waits for that entry too. Yet each client thread woke it after
each look at its sockets. Now the shard's driver promises a look when the pace ends, and until then such mail wakes nobody (59939e2). The entry leaves when it did before.

| one broker, side by side | before | after |
|---|---|---|
| 9,000 produces/s: the shard thread's context switches | 4,500 | 2,100 |
| the same: cores | 0.68, 0.63, 0.74 | 0.60, 0.49, 0.64 |
| the same: ack p99, ms | 10.6, 9.6, 10.5 | 9.4, 9.3, 11.2 |
| 40 librdkafka producers: the broker's context switches, mean of six | 10,800 | 8,400 |
| the same: cores | 0.58, 0.50, 0.51, 0.60, 0.57, 0.53 | 0.53, 0.47, 0.45, 0.61, 0.57, 0.53 |
| the same: ack p99, ms | 23.0, 23.8, 24.8, 24.0, 23.1, 24.7 | 24.8, 24.1, 25.2, 24.0, 23.2, 24.9 |
| `bulk` at 80 MB/s: cores | 1.01, 0.91, 1.00 | 0.94, 0.91, 0.91 |
| the same: ack p99, ms | 7.0, 9.7, 9.7 | 7.1, 16.5, 9.4 |

On a quiet machine, with three replicas and a switch in one binary (at `c45b4ef`, three rounds in turn), it turned out to be a trade-off:

| | woken at once | woken at the pace |
|---|---|---|
| 3 brokers, half `peak`: ack p99, ms | 9.2, 9.0, 8.7 | 9.6, 9.7, 9.5 |
| the same: cores | 8.1, 7.9, 7.8 | 7.5, 8.0, 7.5 |
| 9 brokers, a tenth: ack p99, ms | 8.3, 8.6, 8.6 | 9.4, 9.6, 9.5 |
| the same: cores | 12.6, 13.3, 13.3 | 10.2, 10.8, 10.4 |

So we guessed wrong that it costs no latency: it costs 0.4 to 1.1 ms, and saves a fifth of the processors at a small load. It stays, since without it a small load
takes more than it did before shards had threads (11.3 cores). It cost as much at full `peak`. [The cause was a timer](where-an-acknowledgement-waits.md), and is gone.

The time that a batch spends in the mailbox is not in the metrics of its stages. That was always so, but it can now be most of a millisecond.

## Kept: the guess that a consumer keeps up

A fetch that goes on from the ends that its client was last told is not looked at before its fetch tick, and may wait 2 ms to share a confirmation
([the read side](the-cost-of-fetches.md)). We expected that to be dead weight. For the trial, `Query::keeps_up` always said no.

| side by side, three pairs | with the guess | without |
|---|---|---|
| 1,200 idle consumers, 3 brokers: writes to peers a second | 1,200, 1,210, 1,190 | 2,070, 2,350, 2,300 |
| the same: cores | 0.37, 0.38, 0.40 | 0.42, 0.44, 0.50 |
| 60 busy groups, 1 broker: cores of the shard's thread | 0.19, 0.19, 0.23 | 0.20, 0.21, 0.28 |
| the same: end-to-end p99, ms | 25.1, 18.7, 19.0 | 26.9, 21.1, 23.2 |

For one busy group it made no difference that showed: without it a broker took 0.89 to 1.16 times the CPU, in six pairs. It earns its 20 lines with many consumers.

## Not kept

Each was a switch in a trial build, on top of the change above.

| change | cores, against the same moment's | ack p50 | why not |
|---|---|---|---|
| An answer cuts a client thread's sleep short, and consumers' threads sleep for 2 ms | 0.85 to 0.96 of the unchanged broker, where the change above alone gave 0.78 to 0.88 | 0.2 ms less | The shard pays for a wake-up that a timer gave more cheaply. |
| That, with a `timerfd` for the pace, so that a producers' thread wakes once for each entry | 0.87 to 1.06 of the unchanged broker | 0.3 ms more | No gain, and only Linux has it. |
| `client_nap` of 1 ms and `entry_pace` of 1.9 ms | 0.79, 0.88, 1.12 | 1 ms more | Latency comes first. An operator may choose otherwise. |
| One pair of client threads, not two | 0.87, 0.87, 0.96 | the same | It is the limit at full `peak` ([the produce path](the-produce-path.md)). Four pairs took 1.15 to 1.32. |
| Prefetching where a partition's next batch will go in the tail | about 1% of a profile | | It needs `unsafe` in the core. |

## What is left

**A small load still paid for every client thread.** [Connections now gather too](client-threads-in-use.md).
