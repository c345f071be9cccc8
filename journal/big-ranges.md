# Uploading large ranges, so that nothing needs compacting

**The problem.** A range mixes 400 partitions. The smaller it is, the smaller each partition's piece, and a
replay pays one GET for each piece. Brokers that acknowledge from the bucket must upload every few hundred
milliseconds, so they write small pieces first and rewrite them into larger ones later. Weir acknowledges from a
quorum log, so an upload can wait.

**Options.** This is arithmetic from the design load (30 MB/s and 400 partitions a shard, 10 shards, 90 days),
not a measurement:

| range | one every | mean piece | GETs per GB replayed | pieces in 90 days |
|---|---|---|---|---|
| 8 MiB | 0.3 s | 21 KB | 47,700 | 111 billion |
| 64 MiB | 2.2 s | 168 KB | 5,960 | 14 billion |
| 256 MiB | 8.9 s | 671 KB | 1,490 | 3.5 billion |

Small ranges with compaction would reach the last row too, by writing every byte at least twice, and with a second
kind of job that replaces live data. We did not build it.

**Chosen:** 256 MiB or 60 s, written once. A data object is never rewritten, so the only reason to delete one that
was recorded is retention.

**Measured.** A 256 MiB range goes up as 8 objects in one wave, in 0.44 to 0.50 s, from one thread to the local
bucket at 200 ms latency (`examples/upload_speed.rs`, five uploads, loopback without TLS, on a busy machine). That
is about 18 times a shard's ingest; a backlog needs 3. Real S3 was not tried.

[Later runs](storage-trade-offs.md) of 16, 64 and 256 MiB found far fewer GETs than this table, since neighbours are joined.

**The price.**
- Up to a minute of acknowledged records is on the brokers' disks alone.
- A quiet partition still gets a small piece in every range. It is cheap to read only along with its neighbours.
- An object goes when its last extent does. Retention classes keep short and long retention apart, but the records
  of a deleted topic stay in the bucket, unreachable, until their neighbours of the same class expire.
  ([Later mended](sharing-objects.md), for about five times the PUTs.)
