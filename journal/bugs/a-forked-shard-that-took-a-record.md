# A shard that a fork had sealed over took a record

**Found by** [the run under stalls](tests-under-stalls.md), once, in `test_a_longer_log_that_a_fork_has_sealed_over_is_read_but_takes_no_record`. That check fails only for a record that was acknowledged.

**It did not repeat.** In 24 runs with a stall about every second, and a producer at every broker throughout, no record was taken. Nor was one in three runs with a stall aimed at the revival, or three in which the fork was killed sooner. Its cause is unknown.

**What does repeat.** If the brokers start while the bucket is down, the shard takes records, since nobody can know of the fork. In six runs it stopped within 2 s of the bucket's return. In three of six others it took one just after the status had first advised the revival.
[The promises](../../docs/promises.md) allow a broker to take records until its bucket has answered.

**Can such a record be lost?** All 64 of those six runs were read back after the catalog's revival. They share the fate of the log's other unsealed records: they are never sealed, and go if the operator revives the shard without copying them out, as the status tells them to.

Nothing was changed.
