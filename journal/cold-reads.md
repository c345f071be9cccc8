# Reading from the bucket in bounded memory

**Problem.** In a full replay one broker has 200 readers of about 11 partitions each. One 670 KB
extent ahead for each is 1.5 GB, against 1 GiB of memory. Yet a lone partition must run at 100 MB/s
from a bucket that takes 50 ms, which needs many extents in flight. No fixed depth does both.

**Chosen.**
- *Read ahead by pace.* A stream's window is what it took in the last half second, not counting the
  latest fetch. A reader that comes every few seconds gets 32 KiB; a fast one grows to 64 MiB.
- *Claims, not plain LRU.* What was fetched for a stream is pinned until it is served, or until the
  reader has been away for 10 s. Reading ahead stops when half the memory is pinned. Under LRU new
  read-ahead would push out the oldest unread extent, which is the next one wanted (reasoned).
- *Whoever holds least goes first.* Taking turns by bytes fetched was rejected on paper: a slow reader
  of many partitions keeps each grant for longer, ends up with all memory, and sets everyone's pace.
- *One GET for neighbours,* up to 4 MiB, after a 1 ms wait for the rest of the fetch. Extents are
  checked one by one, or a damaged one would stop its sound neighbours every time they were joined.
- *Callers only try the lock.* Its holder may be a low-priority thread without a core, and the caller
  also acknowledges produces. On contention the wait moves to the cold threads.
- *Whole extents.* A read stops before an extent that does not fit, so batches are walked only after
  a seek or when the limit is below one extent. Nothing is copied after the GET.

**Measured** with `crates/storage/cold/examples/replay.rs`: the local bucket over HTTP, latency 50 ms (p50) and
200 ms (p99), two cold threads, no producers, no Kafka sockets. One run each, at a load average of 45 to
95 on 32 cores. Rows marked * had that feature switched off in the source.

| scenario | memory | MB/s | GETs per GB | bucket bytes per byte | most memory |
|---|---|---|---|---|---|
| one partition, 670 KB extents | 1 GiB | 268 | 1,553 | 1.03 | 896 MiB |
| * no read-ahead (0.13 GB only) | 1 GiB | 10 | 1,538 | 1.02 | 128 MiB |
| 40 topics, 256 MiB ranges, Zipf 0.8 | 1 GiB | 1,571 | 517 | 1.04 | 896 MiB |
| * no joining | 1 GiB | 700 | 2,001 | 1.04 | 896 MiB |
| 200 paced readers, 3.6 GB | 1 GiB | 275 | 750 | 1.13 | 897 MiB |
| the same | 256 MiB | 273 | 908 | 1.14 | 225 MiB |

Without joining, the target of 2,000 GETs per GB is just missed. Hedges were 2 to 4% of GETs.
The cold threads took 0.7 to 2.9 CPU seconds per GB, HTTP included; this was not profiled.
Memory is the reader's own count, not the process's: the HTTP client's buffers are not in it.

The 200 readers were paced to 330 MB/s in all and averaged 275. They overshoot their stretch of
history (3.6 GB served of 3.2) and sleep for that too, which may be the whole gap; that was not checked.
Their longest fetch took about 2 s.

**Wrong guesses.**
- The first crowd gave every reader the same pace, so it measured the one hot topic's 45 s.
- The read-ahead test first used index pages of three extents, and only 89 of 195 extents were there
  when asked for. A stream reads one page at a time, so it cannot pass one page (64 ranges) per round trip.

**Memory outside the budget.** With `cold.memory` at 32 MB, a replay by 200 groups grew the broker by
88 MiB. The same groups reading the tail grew it by 3. Making the allocator return memory at once
(`MIMALLOC_PURGE_DELAY=0`) left 59, and the rest was the HTTP library: each of up to 128 connections
keeps a read buffer of up to 408 KiB, and has no setting for it. Connections are now paid for out of
`cold.memory`, a quarter of it at most, which at 32 MB allows 16 downloads at once. Growth fell to 54-56
MiB, or 29 with the eager allocator; the replay slowed from 78 MB/s to 71. From 256 MiB up all 128 run.
The allocator's delay was left alone, since the whole broker shares it.

**The allocator, again.** We first took its share for a fixed 40 MB and a sixteenth, and took that off. That held at
96 MB, but the process grew by 422 MB at 400 and by 1,141 at 1,074: the share is in proportion. The reader now gets three fifths
of what the connections leave. The broker then grew by 47, 87, 105, 144, 294 and 771 MB at 32, 96, 128, 192, 400 and 1,074.
The price is cache: 200 paced readers took 800 GETs per GB instead of 750, at the same pace. Two ways to keep that memory were
reasoned about and not built. A mapping for each block would fault in every page, and interrupt the other threads at each
unmapping. One slab, carved by the reader, could be so broken up by pinned blocks that the first in line waits for seconds.

**Left as it is.** A joined block is freed only when all its extents have been served. Eviction is
O(log n), not constant. Pages of the index are outside the bandwidth cap.
