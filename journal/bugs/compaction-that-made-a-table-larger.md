# Compaction made a table 13 times larger, and `retention.bytes` then deleted its keys

**Who found it.** The independent tester of history. The tester of aging found the frame without a size.

**How it showed.** librdkafka wrote 4,000 keys once each, in 308 kB of transactional zstd batches, under a `retention.bytes` of 2 MB. After one round, 2,048 keys were gone.
One megabyte of such batches also took a broker with 512 MiB of `memory` to 1.4 GB.

**Cause.** Survivors were cut into batches of 64 KiB before compression, which lost what the producer had saved across a megabyte. So were a transaction's records, even if none was removed.
Records with and without a timestamp were parted too. The filter held all that one extent became before it returned any.

**Fix.**

- Records that were sent together stay together, and only whole small batches are joined. A transaction's batch that loses nothing gets a new header and keeps its bytes.
- The filter gives each extent as soon as it is full, so it holds one inflated batch at a time.
- zstd looks for matches across the whole batch, as a producer may have. Its frame now states its size, without which kafka-python 2.0 stopped at a trimmed batch of over 1 MiB.
- From cluster version 8, a prefix notes by how much it is larger than all that it replaced, and retention leaves that share of its bytes out.

The last is needed because a producer may always compress better than the broker. We first guessed that it takes a higher level. But with one encoder on both sides, made-up batches that lost a few records grew by up to 34% in snappy and 42% in LZ4.
Only the chosen option was built.

| option | verdict |
|---|---|
| Keep the old batch if the new one is larger. | A superseded value would outlast its deadline, and return when its tombstone expires. |
| Try higher levels until it fits. | Weir has no LZ4 HC and no better snappy, and zstd's highest levels let one user take minutes of every round. |
| Add up each round's growth, and allow retention so much more. | The sum never falls as the start moves, so the partition would grow without a bound. |
| **Count a prefix as the lesser of its size and what its input counted as, spread evenly.** | It is one number, and shrinks with the prefix. |

A trim can enlarge only a partition's first batch, whose size never decides what retention keeps.

A record without a timestamp no longer keeps the time of a neighbour that was removed. It ages from its arrival, as after a trim.

One extent could also hold tens of millions of tiny records, whose keys a round took whatever its memory. Over 4 million, and over what the round has room for, is now an error that names the offset.

**Cost.** Small transactional batches are no longer joined unless they lose a record, so each keeps its header of 61 bytes, as on Kafka. A rewritten batch can be as large as its source. Prefixes that have grown already are not made smaller.
Before `weir upgrade finish`, retention still counts what a better compressor had saved.

**Tests.** `records_that_were_compressed_together_take_no_more_room_after_compaction`, `retention_by_size_does_not_count_what_compaction_has_added`,
`a_trimmed_zstd_batch_states_its_size_and_keeps_what_distant_records_have_in_common` and `an_extent_with_more_keys_than_a_broker_has_memory_for_is_an_error`.
