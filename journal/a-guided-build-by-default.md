# A guided build by default

**Problem.** [A profile-guided build](the-cost-of-a-byte.md) took about a tenth fewer cores. But it needed three builds, a local cluster and LLVM's tools, so hardly anybody would have run it.

**The design.** The profile is checked in, as Go's `default.pgo` is. Cargo runs rustc through `.cargo/guided-rustc`, which adds the profile to release builds only.
It does so only if the compiler and the file's checksum match a stamp. Otherwise the build is a plain one. A function that has changed since the recording is compiled as usual.

| option | result |
|---|---|
| `rustflags` in Cargo's configuration | They cannot hold the checkout's path, and would apply to debug builds too. |
| Cargo's own `-C metadata` | It is part of every symbol, and changes with each library or feature below a crate. The script puts the package's name and version in its place. |
| One codegen unit for each crate | A private function's name includes its unit's number, so this would keep more of the profile valid. But `weir-broker` alone had then taken 223 s of a crowded processor with counters, unfinished. Private functions hold only 13% of the counts. |
| Every function that ran | 26,474 functions and 7.1 MB, or 1.8 MB compressed. |
| Those with a count of 5,000 or more (chosen) | 8,666 functions and 2.3 MB, or 0.6 MB compressed. LLVM would compile a rare function for size, but compiles an absent one as usual. So traffic that was left out of the training loses less. |
| A compressed file | Git compresses it anyway, and rustc must watch the real file to know when to build again. |

`tests/training.py` is the traffic. It has `peak` with random data, events, keys and LZ4, `bulk`, `lone`, and reads from followers and replays under TLS.
librdkafka adds both kinds of group, transactions, every codec and compaction. Only the brokers' counts are used.

## Measured

These are single runs of 5 s on a quiet machine of 32 EPYC cores, with files in memory, under one generator. A cell has the cores and the ack p99 in ms.
**The profile was stale:** the ledger and the log's writes had been rewritten since. The last two loads are not in the training.

| | plain | guided |
|---|---|---|
| `peak` | 9.77, 9.9 | 9.42, 9.8 |
| a tenth of `fleet` | 9.85, 8.0 | 9.23, 7.5 |
| `neighbours/fan-out` | 6.72, 3.1 | 6.36, 3.2 |
| a fresh build, beside two others | 219 s | 228 s |

With a fresh profile, an earlier commit took 9.7 to 10.1 cores at 8.7 ms in four runs with various paces, against a plain 10.3 at 10.4 ms. Its shards mostly no longer needed their slower pace.
A build with fat LTO had not ended when the other two had, and its broker was never timed.
