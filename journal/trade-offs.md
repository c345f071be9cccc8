# Trade-offs: what was run both ways

**Buffered or direct writes to the log.** [The first attempt](one-log-per-broker.md) wanted a quieter machine. This is ee50641,
built a second time with `#[default]` moved to `WriteMode::Buffered` in `crates/log/src/file_disk.rs`. Both modes sync every write.
Half `peak` on three brokers, three rounds of 12 s:

| | ack p50, ms | ack p99, ms | broker cores |
|---|---|---|---|
| direct | 7.8, 6.5, 7.7 | 31.6, 11.5, 17.2 | 7.9, 7.9, 8.2 |
| buffered | 7.1, 6.4, 6.6 | 14.3, 10.9, 16.2 | 8.0, 7.7, 7.9 |

Buffered was ahead in every round, but by less than direct differs from itself, and direct always ran first in its round.
Direct with a slow bucket, which cannot have helped, gave 13.1, 13.5 and 17.5. Call it a draw. The buffered runs of `bulk` were cut
off by the time allowed, and that is where a second copy of every byte would show. Direct stays, because buffered once fell behind
for good under load, and `WriteMode::Buffered` stays for whoever settles it.

**Not run both ways:** a file for each shard (only a probe of the disk), a work-stealing runtime, io_uring, sealing from memory
against reading back, and the size of a range. One point is known for the last: with a 4 GB log, replay made about 9,200 GETs for each GB
that it downloaded.
