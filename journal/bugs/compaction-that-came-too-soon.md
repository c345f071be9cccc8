# Compaction came too soon for Kafka Streams and MirrorMaker

**Found by** the independent tester of applications. The manual had it as a difference from Kafka.

**How it showed.** An exactly-once application lagged one seal on a compacted input. All 5,000 scans were joined with nothing, and after a crash a count of 5,000 parcels was 10,000.
MirrorMaker gave no offset to a group that lagged, since only its newest offset sync was left.

**Cause.** `segment.ms` and `segment.bytes` had no effect, so a record superseded others as soon as it was sealed. These programs rely on Kafka's active segment for a key's earlier values.

**It is open.** A cure was built and reverted, as [its entry](../sparing-the-active-segment.md) says.

**That cure.** [Dirty records are spared until they would have closed a segment](../sparing-the-active-segment.md), or `max.compaction.lag.ms` is up.

**Cost.** On the defaults, a table that is restored reads up to 1 GiB more for each partition, as on Kafka.

**Test.** `on_default_settings_a_reader_that_lags_by_minutes_sees_every_update`, which is expected to fail.
