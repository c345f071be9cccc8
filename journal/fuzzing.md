# Fuzzing the decoders

**Problem.** No bytes from a network, a disk or the bucket may cause a panic, a hang or an unbounded allocation.

**Choice.** `cargo-fuzz` needs a nightly compiler, so `crates/testing/fuzz` is a small seeded fuzzer of our own. It changes valid
inputs blindly, repairs their checksums, and changes accepted ones further. It has no coverage guidance: that was considered
and not built. Decoding alone proves little, so each target goes on to use what it decoded: a Kafka frame reaches a real node,
a snapshot is restored, a log is read and written. Overflow is checked, and an allocator counts what one input holds.

| Target | Inputs | Got past the decoder | Most memory for one |
|---|---|---|---|
| Kafka frame | 20 million | 35% | 3.4 MB |
| login | 10 million | 70% | 4 KB |
| record batch | 10 million | 30% | 61 MB |
| peer message | 20 million | 21% | 47 KB |
| log segment | 10 million | 64% | 49 KB |
| data or checkpoint object | 10 million | 66% | 13 KB |
| index object | 10 million | 15% | 24 KB |
| archive slot or snapshot | 15 million | 15% | 29 MB |
| catalog command or checkpoint | 20 million | 25% | 27 MB |
| shard entry or checkpoint | 20 million | 51% | 3.6 MB |

These are the runs without a failure. Where there are more than 10 million, the first 10 came before partitions could move.

**What it found.** All needed a valid checksum over wrong contents, so a bug or a forger, and not a failing disk.
- An index object that named itself as a child sent the search for orphans round in a circle for ever. The run
  only seemed slow until a debugger showed where it was. The fuzzer now names a round that hangs.
- A snapshot whose topic had fewer spans than shards ended a restore with a panic. It is now refused.
- Stored sums (the backlog's bytes, the groups' weight, a shard's producers and records, the brokers that stay in a drain) that
  disagreed with their parts underflowed later. They are now worked out again, or checked, when decoded.
- Offsets, indexes, versions, slots, epochs and the log's count of starts overflowed near the top of their range.

The Kafka frame, the login, the batch and the data objects showed nothing.

**A wrong guess.** The first peer target replayed changed copies of messages that had already arrived, and in 500,000 inputs no
changed entry was applied that a node could not read. Messages that are held back were added, and then some were.

**One panic is left on purpose.** A node stops if its leader commits an entry or sends a checkpoint that it cannot decode,
309 times in those 20 million. It may not skip one, and peers are trusted not to lie.

**Not covered:** the requests for users and ACLs after a login, the peers' greeting and outer frame, the admin API, a log entry
forged with both its checksums, and what zstd's C code allocates.
