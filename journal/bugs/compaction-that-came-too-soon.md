# Compaction came too soon for Kafka Streams and MirrorMaker

**Found by** the independent tester of applications. The manual had it as a difference from Kafka.

**How it showed.** An exactly-once application lagged one seal on a compacted input. All 5,000 scans were joined with nothing, and after a crash a count of 5,000 parcels was 10,000.
MirrorMaker gave no offset to a group that lagged, since only its newest offset sync was left.

**Cause.** `segment.ms` and `segment.bytes` had no effect, so a record superseded others as soon as it was sealed. These programs rely on Kafka's active segment for a key's earlier values.

**Fix.** [A round stops at the lowest offset of any group](../sparing-the-active-segment.md), for as long as what lies beyond would fit in Kafka's active segment. MirrorMaker's offset syncs count as unread.

**It stays open** for an application that has no offset in the partition yet.

**Cost.** A broker with a partition to compact reads every shard's new checkpoints, at up to 2 MB/s. Beside an abandoned group, a table is restored from up to 1 GiB more for each partition, as on Kafka.

**Tests.** `a_group_that_lags_finds_the_table_as_of_its_offset_and_every_later_update` and the others in its file, and `test_a_group_that_lags_reads_every_update`.
`a_reader_without_an_offset_that_lags_by_minutes_sees_every_update` is expected to fail.
