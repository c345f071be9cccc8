# Making a small produce cheap

**Problem.** The first version kept every promise and could not carry `peak` on one machine: it
acknowledged 95 to 128 of 300 MB/s, with a p99 of 15 to 21 s. At half rate on three brokers its p99 was 87 ms.

All figures are single runs of 7 to 15 s on a 32-vCPU AMD EPYC virtual machine that the generator, the bucket and
nine brokers share. Its host has other tenants, and two runs of one commit can differ by a factor of two, so small
differences below mean nothing. [performance.md](../docs/performance.md) has the repeated runs, and
[they show](baseline.md) a far smaller gain over the first version than these do.

**The floor.** A broker that does nothing takes 17.6 µs a request there, twice what it takes on the Xeon, and the
generator as much again: 14 cores and a p99 of 9.2 ms before any record is stored or read.

## What was kept

| change | why | effect |
|---|---|---|
| A busy client thread naps 500 µs before it looks at its sockets | A wake-up in a VM costs more than the request, and the sender pays too | Half rate on 3 brokers: p99 87 to 17 ms, measured together with an entry pace of 0.9 ms, two threads instead of four, and a quieter host |
| A turn's produces cross to the node as one bundle for each shard | Each request was several cache lines from another core | None that showed: the node's thread went from 0.81 to 0.79 of a core |
| Entries hold batch headers as varints, in a table at their end | Headers were a fifth of the log | Disk traffic at half rate 872 to 743 MB/s |
| Rows are read by hand, and producers looked up 32 at a time | The profile gave 110 ns a row through serde, and 230 ns an append, mostly waiting for memory | Those fell from 15% of a broker's samples to under 2%, in two profiles at different loads |
| The log's and the node's threads ask Linux for short turns | The log's thread waited for a processor longer than it ran | Its wait halved. Real-time priority removed the wait, and needs privilege |
| Consumers' connections move to threads of their own | A fetch was built and sent on the thread that acknowledges | Replay at a quarter: p99 41 ms against 39 without replay. No gain on plain `peak` |
| Freed memory is kept for 15 s | First touch of a page costs 3.2 s a GiB there | Not measured alone |

With these, full `peak` runs with every record checked, at a p99 of 30 to 60 ms on that machine. The brokers take 14
cores and the generator 10, and the generator's own lag is 7 to 12 ms of that p99.

**On a quiet Xeon the disk decides**, and the stages showed a batch waiting nearly as long in the intake (p99 under 7.5 ms)
as for its commit. With two entries in flight, one slow write made it wait for a place first. With eight
that wait fell under 2 ms, and p99 at full rate went from 22.2 to 19.3 ms. The local bucket's bursts were next: one piece
in flight instead of two gave 16.9 ms. (One run each, back to back. Beside other work the last two gave 50 and 41.) The
first guess had been that more entries in flight would only make them smaller, but the log's thread merges them anyway.

Repeated runs were less kind than those single ones. Three alternating rounds gave 21.1 to 22.0 ms, and `baseline` 18.9 to 22.3.

**Compressed batches** are inflated to be validated, on the producers' thread. For a batch of two records that took
12.2 µs under zstd, nearly all of it to make a context: 1.6 cores a broker at `peak`. With one context for each thread it
takes 0.4 to 0.7 µs. gzip went from 6.5 to 2.4 µs with the `zlib-rs` back end. lz4 takes 2.1 and snappy 0.3
(`types/examples/validate.rs`, on the Xeon).

## What lost

**Tying threads to processors.** With 22 of 32 processors busy, threads waited for one about 15% of the time, in
stretches of whole 4 ms ticks. Pinning by hand took quarter rate from 39 to 13 ms, and full rate from 38 to 31.

- *Looking for a quiet processor* (8bde26b) made it worse: 38 to 46 ms against 35 at half rate, 55 to 88 against 44 at
  full. Wandering threads make all processors look equally busy, so two brokers chose the same one and stayed.
- *A fixed list from `weir dev`* (c18b1af) gave 29 and 36 ms against 43 at half rate, but 98 against 57 at full, on a
  host that was visibly busier. No gain that stood out from the noise, 150 lines, and a trap for two clusters on
  one machine. Removed. `taskset` does the same for whoever wants it.

**Longer paces.** Doubling the nap and the entry pace, and a fetch pace of 10 ms, changed neither p99 nor CPU at full
rate: a busy thread's own turn is already longer than they are. **CUBIC instead of BBR**: nothing beyond noise.

## Wrong guesses

- That the node's thread was slow because of what crossed from other cores. The profile showed the ledger's own maps.
- That two client threads would halve the queueing of one. They cost 42 to 46 µs of broker time a produce, and one
  costs 36, because it never sleeps and so never goes cold.
- And then that one thread would do, once consumers had their own. It is cheaper, but it runs near a full core, and its queue
  was the tail. On the quiet Xeon, two gave a p99 of 11.4 to 13.2 ms where one had given 21.1 to 22.0, for 9% more CPU. `weir dev`
  now gives two. A nap of 150 µs was worse than 500 (23 to 29 ms against 18 to 21); 1 ms was no different.

## What is left

The profile is flat. On the producers' thread half is the kernel's TCP, and the rest is spread over dozens of functions.
That thread reaches 0.9 of a core at full rate on the EPYC, and is the next limit there. A loop written for io_uring
might save a quarter of it. That was not built, and neither was a work-stealing runtime to set against it.
[Both were tried later](threads-for-clients.md), and that guess was wrong.
