# A reader at its limit, and what a tail fetch costs

**Problem.** At 1 GB/s the end-to-end p99 was 4 to 17 s, while acknowledgements took 50 to 100 ms. Nobody knew whether the brokers or the generator's readers were at fault.

## The cause

A consumer has one fetch at a broker at a time, and gets at most `max.partition.fetch.bytes` of a partition in each. That is 1 MiB by default.
The hottest partition has 4.6% of the records, which is about 55 MB/s with the batches' headers. So its reader keeps up only if a whole fetch takes under 19 ms. Once it does not, those records are the p99.

On a quiet machine of 32 cores a fetch took 26 to 28 ms at the broker. It waited for its tick, for the next entry, and for that entry's commit of 13 to 15 ms, which confirms the leader.
The generator's readers were 20% busy, and no record came from the bucket. With a limit of 8 MiB the readers kept up, though the machine was overloaded in both runs.

| p99 in the first five seconds, ms | acknowledgement | end to end |
|---|---|---|
| a limit of 1 MiB | 283, 280, 166, 99, 416 | 659, 1,239, 1,782, 2,437, 2,796 |
| a limit of 8 MiB | 211, 480, 699, 930, 977 | 381, 552, 741, 965, 1,018 |

## The options

Only the last was built.

- *Exceed the client's limit.* Clients bound their memory by it.
- *Answer a reader that is behind without a confirmation.* A deposed leader would give a stale high watermark, which P6 forbids.
- *Raise the generator's limit.* Stock clients would still fall behind.
- **A consumer that took half of its limit from the tail has no pace in its next fetch, and heartbeats confirm its leader at once.** Each such fetch follows one of at least 32 KiB, which bounds the heartbeats.

## What it gained

**It has not been timed at 1 GB/s.** These runs are of a scale model on a crowded machine, with the rule switched on and off in turn.
It is 0.15 of `peak` on three brokers with a cloud's disks and zones, a Zipf of 1.5, and a limit of 128 KiB. So a fetch may take about 7 ms.

| | ack p99, ms | end-to-end p99, ms |
|---|---|---|
| without the rule | 23, 26 | 3,826, 2,904 |
| with it | 22, 16 | 1,538, 263 |

The cliff moves, and is not gone: a fetch still needs a round trip to a follower. With a Zipf of 0.8 and a limit of 64 KiB, no reader was at its limit, and both had 25 to 32 ms.
An earlier model showed nothing, because its producers fell behind first.

## What a tail fetch costs

In `one-shard` the consumers' threads took 1.7 cores for 12,600 fetches a second, or 135 µs for a fetch of 33 KB.
The largest entries were waking the generator over loopback (0.17 cores), walking the batches' headers (0.09), copies (0.14) and AES (0.09). No other function had over 0.07.
The walk is slow only because it is the first to touch what a shard's thread has just written. The shard's part was about 0.2 cores, nearly all of it waits for memory.

So a few dozen partitions now take each step together, at the shard and on the client's thread, and their misses overlap.
**What that gains has not been measured.** By the profile it can be at most 0.3 of the 7.3 cores.
