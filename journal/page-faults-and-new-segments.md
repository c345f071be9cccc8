# Latency from page faults and new log segments

**Problem.** With the default 256 MiB ranges, ack p99 was 35 to 60 ms for the first ten seconds of load, and 8 after that. Our benchmarks
had used a small log, whose memory stops growing within the warm-up. A new leader's memory grows in just the same way, at the worst time.

**How we knew.** One profile had the node's thread clearing pages for 77% of its samples. A probe showed why: in that virtual machine the first
touch of a huge page takes 0.3 ms at the median and 4 to 7 ms for one in ten. A leader at `peak` touches twenty a second.

**Options.**
- *Small pages* spread the same cost more thinly: 0.9 ms for each 2 MiB, always. Only probed.
- *Touch the allocator's arena ahead of it.* That covers every allocation, but memory would never go back, and an idle broker would look
  64 MB larger. Reasoned about.
- **Carve the tail from 4 MiB slabs that a job has touched** (`shard/tail/stock.rs`). The tail is all that grows on that thread. A quiet
  shard orders none, and nothing ever waits for one.

**The wrong guess.** Slabs alone changed nothing that we could see. The stages showed the *log's* writes at 30 ms. That run kept its logs in
memory, where allocating a 64 MiB segment is slow, and a shard's three replicas fill their segments in step, so the majority hid nothing. A disk has the
same pause, shorter: an allocation and two syncs. The next segment is now made on another thread.

A third of `peak` on three brokers, default sizes, one run each. Ack p99 of each second, in ms:

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| before | 92 | 44 | 37 | 39 | 41 | 33 | 58 | 59 | 35 | 32 | 13 | 8 |
| slabs | 97 | 46 | 51 | 38 | 39 | 40 | 39 | 35 | 55 | 31 | 8 | 8 |
| and segments made ahead | 85 | 9 | 9 | 9 | 8 | 9 | 12 | 9 | 8 | 11 | 8 | 8 |

Segments were not run without slabs, so the evidence for slabs is the profile and a trace: from the sixth second on, the acknowledging threads
took about forty page faults in 35 s. Much of the first second was [the generator connecting](load-generator.md).

**The price.** A fetch's slice keeps its whole slab alive, so a stalled consumer could pin a range. A response that waits for a second is now copied.

## Slabs were not enough

"The tail is all that grows" was true of `peak` alone. With records of 900 KB, or [producers with keys](producers-with-keys.md), the node's thread
again spent up to half its time clearing pages. While the tail grows, each slab takes whatever touched memory the allocator has, so the next
large buffer of the node's is fresh, though it lives for a millisecond.

Each order for a slab now also allocates 64 MiB more, touches it and frees it. That is the option rejected above, without its faults: the allocator
still gives the memory back after 15 s, and a quiet broker orders nothing. Three brokers, the first 14 s of load, one run each:

| | node's thread clearing pages, s: without | with | ack p99, ms: without | with |
|---|---|---|---|---|
| half `peak` | 0.95 | 0.56 | 13.7 | 14.8 |
| the same, with keys | 3.2 | 1.4 | 143 | 46 |
| 900 KB records | 3.3 | 1.0 | 19.7 | 13.7 |

It costs about 80 MB a broker. It cannot keep up with growth of over 500 MB/s, which is how fast one thread touches fresh memory there.

## What the disk costs

On one machine, full `peak` has a p99 of 10 ms with its files in memory, and 19 on the disk a minute earlier. That disk serves one queue, and takes 1.45 GB/s
from the logs and the bucket. A synced write passes the queue two or three times (data, often the inode for its timestamp, and a flush), so whatever else uses the disk shows at once:

| | ack p99, ms | |
|---|---|---|
| [An object for each topic](sharing-objects.md), with a 4 GB log: 270 PUTs a second | 31, against 19 with shared objects | A range now gets seven such objects for each second of its age. That brought it level with the commit before them (12.3 against 12.2, on a quieter host). |
| Retention, over a minute: the local bucket freed a second's worth of files at once, and the file system discarded their blocks | 35 | It now cuts them down by 2 MiB at a time: 24. One run each. |

Reading one piece of the log at a time while tidying, instead of four, made no difference that showed.
