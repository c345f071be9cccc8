# Writing large entries from where they lie

**Problem.** The ceiling on `bulk`, with three brokers, was about 1.15 times that of b988c235, and 1.5 times was wanted. The log's thread looked full. But a thread that writes
whatever has gathered always looks busy, and [two](overlapping-log-writes.md) [earlier](the-cost-of-a-byte.md) attempts to relieve it had gained nothing.

Unless a line says otherwise, figures are single runs of 5 or 6 s on a quiet machine of 32 EPYC cores, with the files in memory.

## How we knew

We took parts of the work away, and offered 1,700 MB/s.

| | MB/s taken | the three log threads, % busy |
|---|---|---|
| as it was | 1,315 | 82, 81, 73 |
| with no window for heavy users | 1,436 | 86, 79, 77 |
| with no copy into aligned memory | 1,575 | 84, 66, 64 |
| with neither | 1,544 | 81, 63, 62 |
| and with large writes left out altogether | all, at a p99 of 16 ms once it had caught up | 14, 12, 12 |

So the log was the limit, and its copy was a third of it. The window's part is within the scatter.

## What was built

We had ruled this out before, on a wrong guess: that only a file in memory could take an entry unaligned. A direct write needs whole blocks, at aligned addresses, for aligned places in the file.
But all of a large entry except its two ends *is* whole blocks of memory. Only their place in the file is wrong, and the log may choose that.
So it copies the entry's head, writes zeros, and begins a new frame whose bytes start on a block (`wal/writer/draft.rs`). One `writev` then takes the pieces.

Recovery has always stepped over bytes that are no frame, so the format is unchanged. The zeros are 2 KiB on average, and entries under 200 KiB are copied as before.
It is still one synced write. The libraries that inject faults replace `pwrite64`, and now pass `writev` through that.

It helps on a disk too, which used to idle during the copy. One broker on a virtual disk, on a crowded machine, took 800 MB/s at a p99 of 51 and 62 ms.
Before, it needed seconds to catch up after its start, and had 761 and 839.

Two smaller changes kept the log supplied in these runs:

- **Each write is reported as it ends.** A log that was behind made three writes and then reported all. By itself this showed no gain: 1,544 MB/s against 1,575, in different sittings.
  It stays because the next change doubles such a backlog, and was timed only with it.
- **A shard may have 8 MiB in flight,** in place of 4, if it commits that much in 30 ms. While the log still copied, more in flight had gained nothing. The runs below had a fixed 8 MiB.
  This change was not brought back with the rest, and none was timed again by itself.

`scripts/ceiling` gave these p99s in ms, with its example's arguments. A ceiling is the highest rate with a p99 under 100 ms.

| | passed | failed | ceiling, MB/s |
|---|---|---|---|
| b988c235 | 14 at 1,000; 26 at 1,050; 33 at 1,075 | 3,686 at 1,100 | 1,075 |
| in place, with 4 MiB | 20 at 1,364; 21 at 1,430 | 1,774 at 1,500; 1,972 at 1,650, of which it took 1,492 | 1,430 |
| **and with 8 MiB** | 52 at 1,500 | 339 at 1,574; 280 at 1,650, all of which it took | 1,500 |

The host took time away during the first row, probably in its failed run. That build has taken 1,137 of 1,200 on another day. So the ratio is **1.3 to 1.4, and the target is missed.**

## The roofline, and what is left

At 1,544 MB/s the brokers take 14.3 cores: 6.3 on shard threads, 2.4 on the logs, 2.1 for producers, 1.9 for sealing and 1.6 for consumers. With the generator and the bucket, 22 of the 32 are busy.
A log's thread takes 0.52 ns a byte, and 94% of that is in the kernel: 0.32 to copy into the file and 0.10 to find its pages. So it ends at about 1,900 MB/s, and the ceiling is at four fifths of that.
A disk would need neither step. More threads [do not help](the-cost-of-a-byte.md), since writes to one file in memory take turns.

The machine copies 8 GB/s of cold memory on one thread, 30 on eight and 38 on all. A byte is copied about fifteen times on its way through the generator, three brokers and the bucket, which would allow 2,500 MB/s.
Of the brokers' own copies, into the entry and the tail are 1.0 cores, and out of the socket's buffer 0.4. Neither was tried.

## A false alarm

To have the log's model of faults cover this, we ran it once with six times the capacity and with entries from 9 KiB written in place. One of 100 seeds failed, and it failed without the change too.
After a rollback the model forgets the states from before its image, and a larger segment that is then lost goes back to those. With them remembered, the seed passes.
