# Compaction came too soon for Kafka Streams and MirrorMaker

**Found by** the independent tester of applications. The manual had it as a difference from Kafka.

**How it showed.** An exactly-once application lagged one seal on a compacted input. All 5,000 scans were joined with nothing, and after a crash a count of 5,000 parcels was 10,000.
MirrorMaker gave no offset to a group that lagged, since only its newest offset sync was left.

**Cause.** `segment.ms` and `segment.bytes` had no effect, so a record superseded others as soon as it was sealed. These programs rely on Kafka's active segment for a key's earlier values.

**Fix.** [Dirty records are spared until they would have closed a segment](../sparing-the-active-segment.md), or `max.compaction.lag.ms` is up.

**Cost.** On the defaults, a table that is restored reads up to 1 GiB more for each partition, as on Kafka.

**Tests.** `an_idle_table_keeps_every_update_for_segment_ms`, and the others in its file.
