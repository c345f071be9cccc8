# The local bucket: fast, and polite to the logs

On one machine the bucket shares a disk with the brokers' logs, and every acknowledgement waits behind
whatever is queued at that disk. It must take 400 MB/s in and give 3 GB/s out without adding to that wait.

All numbers are from a 32-core VM with one disk (about 1.9 GB/s; ext4, no journal, `discard`), in runs of
2.4 s, while builds and other disk tests ran. Repeats differ by up to five times: trust only large gaps.

## How uploads reach the disk

The load was 1 GiB at 400 MB/s, in bursts of eight 32 MiB PUTs with CRC64NVME. Beside it a probe imitated
the logs: nine streams of direct, synchronous writes. Each cell has one figure per run.

| writes (piece × in flight) | burst MB/s | probe at 600 MB/s: p99 / max, ms | burst MB/s | probe at 1,200 MB/s: p99 / max, ms |
|---|---|---|---|---|
| no PUTs | | 3.8/14, 2.7/9, 3.2/24 | | 1.9/18 |
| buffered, one fsync at the end | 1009 | 4.7/**147** | 1295 | 2.3/**103** |
| `sync_file_range`, 256 KiB × 1 | 677 | 2.9/4 | 413, 395, 594 | 9.1/17, 16/32, 3.4/5 |
| **`sync_file_range`, 256 KiB × 2** | 1201, 742, 710, 853 | 3.1/5, 6.0/12, 5.6/10, 3.9/6 | 497, 583, 876 | 19/28, 13/20, 4.8/9 |
| `sync_file_range`, 128 KiB × 2 | | | 465 | 5.9/10 |
| `sync_file_range`, 512 KiB × 1 | 767 | 7.0/22 | 675 | 6.5/9 |
| `sync_file_range`, 512 KiB × 2 | 1066 | 8.8/22 | | |
| direct, 256 KiB × 2 | 829, 877 | 5.7/8, 5.1/8 | 556, 899 | 17/41, 5.5/8 |

One fsync at the end stalls the logs for over 100 ms at a time. Its p99 flatters it: the probe counts
writes, and a stall is one write however many records wait behind it. Every way of writing in pieces removes
that stall, and the noise hides the differences between them. We took 256 KiB × 2 because one piece in
flight fell to 395 MB/s on a busy disk, which leaves no slack. This deserves a rerun on a quiet machine.

We took buffered over direct writes because a fresh object is then already cached, and its first read does
not compete with the logs. That is reasoning: the GET runs below reread the same gigabyte, and did not tell the two apart.
It has a price. PUTs cost 2.1 to 4.3 CPU-seconds a GiB, against 1.5 to 2.1 direct. In a profile, 62% was the
kernel zeroing fresh pages (probably the VM touching them for the first time), and the CRC was 2%.

## How downloads leave

We guessed that copies would be the cost, and sent each open and each read to the blocking pool. Small GETs then
missed the target, and half of their profile was threads waking each other. Now the network thread opens the file
and reads with `RWF_NOWAIT`; only a cache miss goes to the pool. With 16 readers, from the page cache:

| range | blocking pool (4 network threads) | on the spot (6 network threads) |
|---|---|---|
| 100 kB | 1.0 GB/s, 3.6 CPU-s a GB | 3.6 to 5.1 GB/s, 0.7 to 1.0 |
| 1 MB | 5.0 GB/s, 1.2 | 8.9 to 12.6 GB/s, 0.5 to 0.7 |
| 8 MiB | 5.9 GB/s, 1.2 | 9.4 to 12.5 GB/s, 0.5 to 0.6 |

`mmap` would save one of the two copies. We did not try it: it needs `unsafe`, and tests cut files short on purpose.

## A runtime for each network thread

Uploads are paced, and arrive 64 KiB at a time. With six workers on one runtime, a profile again showed threads waking each other.
Now each thread is its own runtime, and connections are dealt out in turn. Two clusters ran at once, one on each version, at 100 MB/s with their files in memory:

| three pairs | cores | turns on a processor, a second |
|---|---|---|
| one runtime | 0.29, 0.25, 0.31 | 4,760, 4,870, 4,610 |
| one for each thread | 0.25, 0.23, 0.26 | 3,100, 3,200, 2,810 |

A tenth of `replay` kept its pace on both. The rates in the table of downloads were not measured again.

## Deletes

Deleting 32 objects of 32 MiB, one after another, took 0.24 to 0.33 s. It raised the probe's p99 from about
3 ms to between 6 and 11, and its worst write to between 13 and 32 ms. We left deletes unpaced.

## One plain file an object

Tests damage and remove objects by hand, so there is no index to fall out of step: even `objects` and `bytes` are counted
from the files when asked for. An upload is written under `.staging`, synced, and renamed with `RENAME_NOREPLACE`, which
is what makes create-only atomic. The costs: the keys `a` and `a/b` cannot both exist, user metadata is not kept, and the
ETag comes from the inode and the time, not from an MD5.

boto3 found a bug that `object_store` could not: a PUT with its checksum in a trailer has no `Content-Length`, and we refused it.

## Over several machines

One machine cannot take in all of `peak`. `weir bucket-gateway` passes each request to the store that its key hashes to. Listings and deletions go to all, and listings are merged.
It keeps nothing, so each broker runs its own, and a byte crosses the network once. It took a sixth of a core there at three quarters of `peak`, in one look.

Two other ways were rejected on paper. A store could redirect to a key's owner, but the S3 client drops its signature on a redirect, and cannot send a paced body twice.
The broker could take several endpoints, but that would put code in the product that only a benchmark uses.
