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

## Cluster version 7

Four targets are new. The older ones gained shared, regrouped and compacted objects, requests that name topics by id or have Weir's
own fields, and the stored samples of every version. The samples cost no code for each field, but no life led to them, so they reach less far.

| Target | Inputs | Got past the decoder |
|---|---|---|
| authorities, revocation lists and certificates | 3.1 million | 19% |
| a link's properties file and key stores | 0.6 million | 45% |
| a link's source's batches | 3.1 million | 55% |
| a follower that stands in, and its leader | 3 million | 46% |
| tokens and key sets | 1.5 million | 19% |
| Kafka frames, batches, peers' messages, the catalog and shards | 3 million or more each | 14 to 39% |
| compacted extents | 4.5 million | 35% |
| data objects, index objects and the archive | 0.5 million or more each | 60%, 5% and 17% |

**What it found.**
- An extent whose last offset had no record failed an assertion of compaction, which would have stopped any broker that took the job.
  The target was there already, but the gate runs ten rounds and this needed round 140. It is now an error.
- The library for properties files panicked on one that is only the start of a byte order mark.
- A source's record at the highest offset overflowed a sum in the link. A release build threw that sum away.

**Not covered:** a source's responses other than their batches, and the file of a broker's connections. That has a checksum and only the standard
library's parser, and a broker started with an empty one, one of noise and one of odd lines. A revocation list whose issuer's name is damaged
can still be read, and then revokes nothing, since it looks like an intermediate authority's.

**Limits.** One broker was filled on a crowded machine, and then asked for one more.

| Limit | Refused in | Most memory |
|---|---|---|
| 150,000 topics | 3 ms | 363 MB |
| 1,500,000 partitions | 30 ms | 555 MB |
| 1,500,000 users | 2 ms | 1.9 GB |
| 4,096 ACLs of a user | 1 ms | 106 MB |
| 4,096 members, in each protocol | about 1 s from the first join | 195 MB |

Three minutes made only 2.8 of the 3 million ACLs, so that limit was not reached. A key set from a file has no limit on its size: one of 50 MB took 450 MB to refuse.
