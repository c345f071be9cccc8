# Packing extents: a fifth of the bytes in the bucket

**The problem.** The bucket was over half of the bill, and each byte of `peak` became 1.35 in it. A batch holds one to three records,
so its 61-byte header is a fifth of what is stored. Producers cannot compress either, since one small record has nothing in common with itself.
But an extent has hundreds of one partition's batches together. The catch is that a fetch must return the very bytes that were sent (P4).

**The data.** Two kinds, never mixed up. *Events* are JSON scans with every field drawn afresh: 148 bytes, and 16 more of the generator's
stamp, which count as data. *Random* records are the worst case. All ratios are for each byte of keys and values.

## What to do with the records

Measured on one thread, on records as they lie in batches, in extents of 1,000 events. The machine was busy, so compare the speeds only with each other.

| | stored | compresses, MB/s | inflates, MB/s |
|---|---|---|---|
| LZ4 | 0.420 | 420 | 2,800 |
| zstd -1 | 0.340 | 380 | 850 |
| **zstd 1** | 0.255 | 340 | 980 |
| zstd 3 | 0.280 | 230 | 920 |
| zstd 6 | 0.248 | 76 | 1,100 |
| zstd 1, with a hash table of 1,024 and matches of 7 bytes or more | 0.238 | 360 | 880 |
| zstd 1, with each record's framing taken out | 0.239 | 370 | 1,060 |

We expected higher levels to be smaller. Level 3 is larger, probably because it finds short matches among random digits that cost more than they save.
The small hash table wins here, but it would be tuned to one made-up record, and would miss repeats in larger ones. Taking out the framing
means parsing every record twice and keeping odd encodings of it exact. We left both. Together they might have reached our goal of 0.25, which we missed.

## What to do with the headers

Only the last was built.

| | bytes a batch | |
|---|---|---|
| compress whole batches | | Random data must then go through zstd too, only to lose its headers. |
| the log's rows of varints | about 16 | It would leave random data at 1.14 to 1.17, against an aim of 1.15. |
| columns of differences, compressed, without the producer's checksum | about 4 | A reader would compute a new checksum over whatever it had rebuilt, and so vouch for its own bugs. |
| **the same, with the checksum** | about 8 | |

An extent is packed only if that makes it smaller. So the index needed no new field: an extent is packed if its place is shorter than its batches.
Everything that counted an extent's batches goes on counting Kafka's bytes: `retention.bytes`, fetch limits, read-ahead and the size of an object.

## Noticing what does not compress

The first 8 KiB of an extent's records are tried, and must lose a sixth. If they do not, only the headers are stripped. If those are under
a thirty-second of the extent, the tail's buffers go up as they are, as before. A producer's own compression is noticed in the same way. Its flag would mislead,
because a compressed batch of one small record is still mostly plain text.

At first every extent was sampled. We had thought of extents as 1 MiB, but most at `peak` are tens of KiB, and a profile of random data had zstd
at the top of the background threads. Now a sample speaks for 64 times its size of the same topic.

## What it gave

Three brokers on a quiet machine of 32 cores, half of `peak`, three runs each, before the change to sampling. "Before" is the same binary held at cluster version 1.

| | before | packed | aim |
|---|---|---|---|
| events: bucket bytes | 1.343, 1.348, 1.348 | 0.292, 0.292, 0.292 | 0.40, and at best 0.25 |
| random: bucket bytes | 1.381, 1.381, 1.380 | 1.100, 1.100, 1.100 | 1.15, and at best 1.08 |
| random: ack p99, ms | 16.7, 11.6, 38.5 | 13.6, 9.9, 17.9 | within 5% |
| random: MB/s a core | 17.1, 18.3, 17.9 | 16.9, 17.5, 16.6 | within 5% |

The last row's median is 5.6% worse, which is a miss. After the change to sampling, the background threads took 0.36 and 0.40 cores for those 150 MB/s,
against 0.26 and 0.26 without packing. That is 1.4% of the 8.4 cores above, but it was measured on a busy machine. Most of it is page faults for the packed copy.

## What it costs

- **Memory.** A range is packed whole before its first PUT, so that its pace knows how many bytes there are. The copy, 0.2 to 0.8 of the range, is
  held beside the tail until the upload has landed. A retry sends that copy, so it neither compresses again nor changes format in mid-upgrade.
- **Reading.** A GET reserves its extents' inflated and stored sizes together, and gives the second back once they are inflated.
  Nothing is inflated before its checksum holds, and then only into a buffer of the size that the index gives, 9 MiB at most.
- **Cold threads** now inflate as well as download, so there are more than two of them on a large machine (`cold.threads`).
  On a quiet machine, one broker served 40 unpaced readers of events 326, 335 and 322 MB/s, against 313, 312 and 317 from the same binary at cluster version 1. It took `peak` meanwhile,
  on 12.3, 11.9 and 12.2 cores against 9.7, 9.1 and 9.2, which includes compressing that. The runs were of 3 s, and the rates are so alike that something else may have set them.
  With random data at half of `peak`, MB/s a core were 20.0, 18.8 and 19.9 against 20.6, 19.5 and 19.7, and ack p99 was 9.6, 9.7 and 9.5 ms against 9.4, 9.6 and 9.6.
