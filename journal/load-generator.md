# The load generator

**Problem.** `peak` is 2M records/s from 300 producers over 2,700 connections, all read back and
checked, on a machine that also runs nine brokers. The generator may have a third of its 32 cores,
and its own delays must be small beside a p99 of 10 ms, 5 of which are linger.

All figures are from one 32-core machine over loopback, usually with compilers running beside.

## Choices

Unless a figure is given, the other option was reasoned about and not built.

- **A lean sender, not a stock client.** 300 Java producers are 300 threads and 300 buffers. Ours
  are a few `mio` loops with Java's rules for linger, batch size, five in flight and retries.
- **It keeps no bytes.** A record is a function of the run, producer, partition and due time, so a
  waiting record costs 8 bytes and a retry makes the same batch again. `peak` runs in 52 MB; with
  the brokers paused for 3 s and 4M records waiting, 103 MB.
- **Naps, not timers.** `mio` and `tokio` wait in whole milliseconds, a fifth of the linger. When
  something is due sooner the loop sleeps 100 to 250 µs and polls. `timerfd` would be exact but Linux
  only. The price: an ack is timed up to a nap late, and a broker's reply seldom has to wake a thread.
- **Consumers are plain async code.** They pace themselves: a busier thread
  sends fewer, fuller fetches. Checking costs 120 ns a 150 B record in batches of 2, 80 ns in 100s.
- **One Metadata view for a process**, refreshed within 40 ms of an error or of an answer 200 ms
  overdue, with a 25 ms back-off. Java has one for each client, and waits 100 ms. So a gap here
  measures the cluster; stock clients see a longer one, and send far more Metadata requests.
- **Sums, not lists.** Passing each ack to the reader is exact, but is 2M messages a second and
  cannot cross machines. Instead both sides sum a hash of (offset, record) over blocks of offsets,
  and the sums are compared at the end. The price: a mismatch names a block, not a record; and a
  block that holds a record whose fate is unknown cannot be compared. Producers retry until the
  drain ends, so that is rare, and the report counts it.

## The floor

`weir null-broker --brokers 9`, then `weir bench WORKLOAD --no-read`. Runs of 4 to 6 s.

| | load average | produces/s | generator cores | lag p99 | ack p50 | ack p99 | broker CPU a request |
|---|---|---|---|---|---|---|---|
| `peak` | 5 | 402,000 | 5.2 | 0.21 ms | 3.38 ms | 5.39 ms | 9.9 µs |
| `peak` | 44 | 381,000 | 5.0 | 5.2 ms | 4.40 ms | 14.7 ms | 10.1 µs |
| `peak` x2 | 25 | 437,000 | 6.6 | 5.2 ms | 3.62 ms | 16.2 ms | 10.8 µs |
| `bulk` | 25 | 49,000 | 1.1 | 0.30 ms | 0.93 ms | 1.64 ms | 16.4 µs |

So it offers twice the peak, and on a quiet machine adds 0.4 ms to the linger. On a busy one its lag
is most of the tail: read the lag line before believing a p99. The null broker serves no fetches, so
reading at the full rate is not measured here.

## Making it punctual

At full `peak` on 32 EPYC processors it took 8.7 cores. Its threads each ran 0.7 of the time and
waited for a processor for the rest, so it sent 12 ms late at p99, which counts against the cluster.

The figures here are from a Xeon with a load average of 110 to 125 on 20 processors, with generator
and null broker at nice -15: a third of peak's producers on nine null brokers, two runs of 5 s each.
They rank the options. They are not what a quiet machine would show.

| | produces/s | cores | lag p99 | ack p99 | ack p99 in the first second |
|---|---|---|---|---|---|
| before, 4 threads | 106k, 112k | 1.2, 1.3 | 11.2, 9.1 ms | 26, 21 ms | 89, 84 ms |
| compact state, connected early, 6 threads | 115k, 114k | 1.3, 1.2 | 8.7, 8.1 ms | 17, 17 ms | 16, 17 ms |
| and short turns | 121k, 122k | 1.5, 1.5 | 5.9, 6.3 ms | 14, 14 ms | 14, 15 ms |

A punctual sender sends *more* requests, because a late one finds fuller batches; so the cores did not
fall. At a tenth of that load, where both keep up, the shape is the same: 12,004 and 11,910
produces/s of 2.24 records a batch before, 12,079 and 12,002 of 2.23 after.

- **Compact state.** A stream fills two cache lines, and the times at which streams are ready lie in
  an array of their own, so a request touches only those with something to send. A partition's latest
  sum is held inline. User time went from 24% of a sender's samples to 20%, and summing from 3.4% to
  0.8%. The rest is one `sendto` and one `recvfrom` for each request, and on loopback the broker's
  side of TCP. That is why no work on our own code could have halved the cost.
- **More threads,** one for 30,000 requests/s and not 45,000. A thread that needs more than half a
  core falls behind whenever it shares one.
- **Short turns** (`sched_setattr`), so that a sender that wakes does not wait out another's turn.
  Readers keep their priority: lowering it would only move the delay into the end-to-end figure.
- **Connecting before the clock starts.** The first second's tail was thousands of connections being
  opened while records fell due. On three real brokers at 3% of peak, that second's ack p99 went from
  140 and 84 ms to 24 and 48, and its lag p99 from 41 ms to 3 and 8. What is left is not lag.
- **Sums are handed in every second,** so each block is held once, not by every thread. In 155 s at a
  tenth of peak with 10 s of retention all 31,009,430 records matched, and memory went from 52 to
  63 MB. That growth is the sums, which end at about 200,000 blocks a reader however long the run.
  A member that takes over a partition goes back to the start of a block; if retention has removed
  that, the run reports unread records.

**Tried and removed:** reading the state of a pass's streams in a tight loop first, so that the cache
misses overlap. It saved 1.2% of the samples, for a file of code that does nothing. (The last two
rows above still had it.)
**Not tried:** io_uring, the only way left to make fewer system calls for the same requests.

## Making it cheaper

It still took 9.5 of the EPYC's 32 processors, and sent 9 ms late at p99. **We got 9% of its CPU back, and no
lower lag.** These figures are from 20 processors of a Xeon that was also compiling, with nine brokers whose files were in memory.

At half of `peak` (150 producers), senders took 3.0 cores, readers 1.3 and the bucket 0.5. Of a sender's samples 69% were in
the kernel, mostly TCP for both ends, and no line of ours had over 1.3%. Of a reader's, 58% were outside it.

Runs one after another differed by more than any change did. So two generators ran *at once* against one cluster, each with
a fifth of `peak`, and we read their threads' time from the scheduler. Before and after, in three such pairs:

| load average | senders' cores | their turns/s | readers' cores | produces/s | fetches/s | lag p50, p99 | ack p50, p99 |
|---|---|---|---|---|---|---|---|
| 13, before | 1.64 | 14,500 | 0.49 | 78,480 | 9,014 | 0.12, 0.65 | 5.53, 8.80 |
| after | 1.52 | 10,000 | 0.43 | 77,523 | 9,005 | 0.21, 0.76 | 5.68, 9.06 |
| 13, before | 1.62 | 14,600 | 0.50 | 78,371 | 9,008 | 0.12, 0.73 | 5.57, 9.34 |
| after | 1.50 | 9,900 | 0.44 | 77,587 | 9,010 | 0.21, 0.81 | 5.71, 9.39 |
| 20, before | 0.98 | 6,100 | 0.30 | 66,794 | 6,001 | 0.44, 12.6 | 12.4, 50.8 |
| after | 0.94 | 4,700 | 0.27 | 65,388 | 6,091 | 0.55, 13.8 | 12.7, 53.0 |

- **Longer naps,** a twentieth of the linger. A waking costs about 30 µs, as much as two requests. The price is 0.15 ms more
  in every latency of `peak`, and 1 to 2% fewer requests. `bulk` keeps its 100 µs. On a crowded machine threads oversleep anyway, so it saves little there.
- **Fetches by hand,** as produces already were, into a buffer that the connection keeps. The general codec allocated for every partition.
  The tests hold ours against it in every version, and a run against Kafka 4.4 matched every record.

**Tried and dropped.**

| against four threads | senders' CPU | lag p99, ms |
|---|---|---|
| two threads, quiet machine | 23% less | 0.42 against 0.34 |
| two threads, crowded (four pairs) | 23 to 25% less | 20 to 45, against 6 to 18 |
| eight threads with naps of 500 µs, crowded (two pairs) | 27% more | 3.8 and 3.7, against 12 and 10 |

So the lag is a thread's wait for its fair share, and follows the load *on each thread*, not the total. We had expected cheaper code to cure it.
More threads only take that share from the brokers: with `--threads` doubled for a whole run, ack p99 was 10.2, 11.9 and 10.7 ms against 9.8, 10.3
and 11.2. That machine was 80% busy, but its lag was under 1.2 ms either way; the EPYC was not tried. The sure cure is another machine, with `--part`.

A reader's map of each producer's last record had 6% of its samples, so we kept the first four producers inline. That saved nothing
that three pairs could show, probably because most records are for partitions with more.

**A wrong lead:** `perf record -p` put 13% of a sender's samples in switching threads. Recording whole processors put 2% there. The rest was `perf`'s own doing.

## Against Kafka's producer-perf

One producer, 10,000 records/s of about 150 B with random keys, 12 partitions, linger 5 ms, on three
warm Kafka 4.4 brokers without fsync. Two alternating runs of 10 s, after a warm-up.

| | p50 | p99 | p99.9 | requests/s | batches a request |
|---|---|---|---|---|---|
| producer-perf (whole ms) | 5, 5 | 10, 11 | 14, 20 | 457, 468 | 4.1, 4.1 |
| `weir bench` | 4.2, 4.4 | 7.0, 7.2 | 19, 12 | 556, 556 | 4.0, 4.0 |

The shape is the same. Ours sends a fifth more requests, which is harder on a broker, and its p99 is
3 ms lower. Java's millisecond clock and its hand-off between threads would explain both; that was
not confirmed. Confirm any claim about latency with a stock client.

With a broker paused for 14 s and another killed, under load, all 1,039,214 records matched, the
application saw no error, and the longest gap was 11.3 s.

## Mistakes

- The null broker counted offsets from 0 on each connection. The first `fleet` run, whose vans
  reconnect, failed with offsets acknowledged backward. The checker was right.
- Load started as soon as Metadata named every leader. With 4,000 partitions Kafka names them long
  before they serve: 150,000 fetches and 7,800 batches were refused, and the backlog outlasted the
  run. Now every partition must answer ListOffsets first.
- Sums were first kept for each producer and partition, so a hot partition's were held 300 times.
  Noticed on paper; they were then kept for each thread.
