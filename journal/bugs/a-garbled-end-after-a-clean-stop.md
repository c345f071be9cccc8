# A garbled end after a clean stop passed for a torn write

**How it showed.** The independent tester of the operator's tools stopped a single broker cleanly, took its mark as a reboot would, and overwrote the last 12 KiB of its log. It started with no trouble, and gave an acknowledged record's offset to another.

**Cause.** Without the mark, only the log said where the log ends. Writes that are wholly garbled leave no trace in it.

**Fix.** After its last write is durable, a clean stop names that write in the file `last-stop`, with each replica's vote and last entry (`wal/last_stop.rs`). If the log ends before it, the replicas that differ are incomplete, as they would be by the mark. The file never proves a disk current. It is written from cluster version 6 on.

**Not taken.** The bucket's unclaimed proof shows the same. But a stop that is cut short, or whose PUT lands late, leaves one too, so a sound broker would have needed a vouch. The file raises no false alarm, needs no bucket, and serves larger clusters and `weir read-out` as well. It does not show a rollback of the whole disk, which takes the file along.

**Tests.** `test_a_single_broker_whose_log_lost_its_end_after_a_clean_stop_reuses_no_offset` and `after_a_clean_stop_no_garbled_end_passes_for_a_torn_write`.

**Cost.** One small file is written and synced at each clean stop.
