# The CPU cost of fetches and replays

**Problem.** On one machine, reads take processors and the node's thread from acknowledgements. One broker's share of
`fleet` cost twice `peak`'s CPU, 1,200 parked fetches a quarter of a core, and `replay` had never been profiled.

The machine was shared, at load averages of 20 to 160. The same run's CPU time varied by 40%, and more with crowding, so only counts
and large differences mean much. *Quiet* below means that the generator's own lag was under 1 ms at p99.

## Fetch up to v17

A leader hint names a broker, and only from v16 its address. From v13 a topic is named by id alone, so a session is keyed by whichever
the client uses. An id never falls back to a name: a consumer of a deleted topic must not read its successor from the old offset.
Produce first stayed at v12, which has the hints: v13 adds only ids, and no client needs them. It is served now, under the same rule,
since it took about twenty lines.

## Beats

Each fetch had a timer of its own, so each woke the node and then a client thread, and on an idle shard cost a round of heartbeats.

- A paced fetch is now answered on a *beat*, which falls on a tick of 2 ms and follows from its partitions. Readers of the same
  partitions come together, and share one copy of the newest bytes. The node looks at 64 reads in a turn at most.
- A consumer that goes on from the ends that it was told *keeps up*. It is not looked at before its beat, and its confirmation may wait
  2 ms for company. I4 is untouched: the look still follows a confirmation that began after the fetch arrived.
- Empty waits end together, up to a tenth late and never early.
- Small reads share one block, and a session is one sorted list.

| 1,200 parked fetches on each of three brokers, no commits | cores a broker | the node's wake-ups a second |
|---|---|---|
| before, two runs | 0.11, 0.18 | 1,600 |
| after, two runs | 0.07, 0.07 | 270, 430 |

What is left, about 30 µs an expiry, is two thirds in the client thread, and most of that in reading and writing the socket. Offset commits that repeat
the stored offset added 0.07 to 0.09 cores a broker, since each goes through the log. That was left.

| one broker's share of `fleet`, quiet runs | fetches/s | end to end p99 | ack p99 | consumers' threads | node | producers' threads |
|---|---|---|---|---|---|---|
| before, two runs | 49,000 | 36, 38 | 8.2, 10.5 | 1.09, 1.18 | 0.42, 0.44 | 0.98 |
| beats, longest pace 24 ms | 50,000 | 30 | 7.3 | 0.85 | 0.32 | |
| the same, at a lag of 1.4 ms | 50,000 | 32 | 9.7 | 1.29 | 0.43 | |
| 28 ms | 43,000 | 34 | 7.6 | 1.05 | 0.41 | |
| **32 ms** | 37,500 | 38 | 7.5 | 0.93 | 0.36 | 0.91 |

**The wrong guess** was that a busy fetch would get much cheaper. It did not, beyond the noise: 17 to 26 µs in the client thread, before
and after, of which the kernel has over 60%. On the node, copying, reading and allocating fell by about half in one pair of profiles, but they were only a third
of that thread. What beats did buy is latency at a given rate, because a period no longer includes the client's turnaround. That was spent on a longer pace:
a quarter fewer fetches at about the same p99. For `peak`'s one group, fetches fell by 17%, end to end p99 rose by 1 to 2 ms, and CPU did not visibly change.

**Not taken.**
- *A nap of 2 ms.* It cut the consumers' wake-ups from 6,700 a second to 2,000, and their CPU not at all. Beats make three times as many of those wake-ups as before.
- *Work in proportion to the partitions that changed.* By arithmetic over half of `peak`'s change in each pace, so there is little to skip.
  It would help a large session of mostly idle partitions.
- *No copy at all.* The growing chunk would have to be shared while it is written. That needs `unsafe`, or chunks so small that sealing pays. Reasoned only.

## Replay

One broker with a twelfth of the records, ranges of about 60 MB and all 200 groups, at 260 MB/s.

- **A third of the consumers' threads was spinning** on the cold reader's lock, when the machine was crowded. Its holder had lost its processor, and
  each of a fetch's 33 partitions spun and spawned a task. Now the first does, and the rest try once. It fell from 32% of those threads to under 2%.
- **Neighbours were seldom joined.** A small extent is read several ranges ahead and a large one not at all, so adjacent ones were not wanted at the
  same moment. A GET now takes along any neighbour of up to 256 KiB that one of the reader's streams has planned, unclaimed. In a test of 40 ranges, GETs fell from 314 to 42.
- **Half of the cold threads was the kernel clearing fresh pages** in one profile, while the cache first filled. Nothing here changes that.

| one run each | GETs for each GB downloaded | downloaded | cold threads | consumers' threads | the stand-in |
|---|---|---|---|---|---|
| before | 4,600 | 1.54 GB | 0.23 cores | 0.49 | 0.25 |
| after | 2,350 | 1.77 GB | 0.14 | 0.47 | 0.23 |

The second run also has objects laid out by topic and an allocator that keeps freed pages, so not all of the difference is from here. Each byte is checksummed once and copied once
outside the kernel, where the HTTP body is gathered. The largest cost is the kernel's copy into the consumer's socket.

**Not known:** whether replay now meets 1.25 times `peak`'s ack p99. No run was quiet for long enough. `SCHED_IDLE` for cold work and the stand-in was
rejected on paper: on a full machine it would starve uploads, and a starved holder of the cold reader's lock would stop every replay.
