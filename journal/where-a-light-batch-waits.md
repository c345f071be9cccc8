# Where a light batch waits beside a flood

**Problem.** With [fair shares](fair-shares.md), a light producer's ack p99 was still 9 to 11 ms beside a backfill, and 18 to 65 ms beside tiny records.
The target is 5 ms more than it has alone, to its acknowledgement and to its consumer, while the heavy user keeps 90% of its rate.

## What a trace showed

A temporary build noted each light request, and each entry, turn, write and commit, on all three brokers.

1. **Each heavy entry held a tick's work,** up to 1 MiB. Packing, sending and writing it each took up to a millisecond, and a light batch waited at each stage.
   A full third of the window now goes at once. Where a commit takes over 2 ms, entries still keep to the ticks, because of the burst after a probe.
2. **The probe measured the flood.** It was proposed in the turn that applied the window before it, and the followers applied that window next.
   So the least time to commit crept from 0.3 ms to 3.7 within 16 s, and the window grew with it. Three probes now go in a row.
3. **The shard worked in convoys.** It applied a whole window for 3 ms, packed the next, and only then sent anything. A turn now applies one heavy entry.

## Each change by itself

These are runs of 2 s on 16 shared cores. The heavy user's rate swung by a third between like runs, so it is left out.

| change | tiny, ack p99 | end to end | backfill, ack p99 | end to end |
|---|---|---|---|---|
| none | 80 ms | 144 | 6.6 | 9.8 |
| no ticks for full entries, nor for light batches | 15.8 | 23.1 | 4.6 | 7.4 |
| three probes only | 10.2 | 12.9 | 7.0 | 11.4 |
| three probes, no ticks for full entries, and 1 ms of slack | 7.8 | 12.8 | 5.5 | 9.6 |
| the same, with one entry applied in a turn (chosen) | 5.6, 7.2, 40 | 7.6, 10.4, 85 | 5.5, 5.8 | 9.4, 10.6 |

The run with 40 ms shared its machine with two builds. An entry of its own for each light batch gained nothing (5.0 ms against 4.6), and the flood had 88 MB/s against 108.
Five entries in a window gave 4.6 ms against 5.6, but 108 MB/s against 128. Neither was kept.

## Measured

A quiet machine of 32 cores, three brokers and one shard, with files in memory. Each figure is one run of `weir bench neighbours --duration 4s`.
Alone, the light producer's p99 was 2.1 to 2.6 ms to its acknowledgement, and 2.3 to 2.9 ms to its consumer.

| heavy user | light's ack p99, ms | end to end | heavy's share of its rate alone |
|---|---|---|---|
| twice the bucket's rate | 3.6 | 5.5 | 113% |
| backfill | 5.0, 4.2, 6.4 | 7.6, 9.1, 9.5 | 99%, 89%, 95% |
| the same, with 1.4 ms of slack | 6.2 | 11.2 | 105% |
| tiny records | 5.8, 6.3, 5.5 | 8.9, 9.5, 9.1 | 104%, 85%, 99% |
| the same, with 1.4 ms of slack | 7.2 | 12.1 | 94% |

The acknowledgement meets its target in every run with 1 ms of slack. **End to end, the backfill and the tiny records miss it by up to 1.8 ms.** The heavy user keeps 90% in two runs of three.
The run of replays was given too little time for its two warm-ups, and the fan-out was not run. [Their earlier figures](fair-shares.md#measured) met the target.

Beside a light producer, `peak` gives way. On a busy machine it took 14.2 cores with these changes and 14.6 with a slightly older build, and its median was 14.3 ms against 13.9.
Its one quiet run had a p99 of 28 ms, but followed the replays that were cut short, and its processors were contended. [The cost was real](a-busy-load-is-no-flood.md).

## Stock clients

`tests/clients/beside.py` runs three stock clients as light users, at 100 records a second each, and checks every record. This is one run of 6 s on 16 shared cores, and includes the pipes to each program.

| client | ack p99 alone, ms | beside the backfill | beside tiny records | end to end alone | beside the backfill | beside tiny records |
|---|---|---|---|---|---|---|
| Java | 3.2 | 8.1 | 7.0 | 4.7 | 8.4 | 8.0 |
| librdkafka | 1.5 | 4.5 | 5.9 | 1.5 | 5.2 | 7.0 |
| franz-go | 1.4 to 1.8 | 4.9 | 6.6 | 1.6 | 5.9 | 6.3 |

## What is left

- **A light consumer's fetch waits for a commit of its own,** which confirms the leader. A record that just misses one fetch therefore waits for two commits.
- **The bounds on memory and on slow requests stay apart from the accounts.** They go by address where nobody logs in, and memory is counted for each thread.
  Accounts would need a second key and a row for each thread, to save one table of a dozen lines.
