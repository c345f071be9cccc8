# Replicas that were given up, and went on acknowledging

**How it showed.** Two replicas of a revived shard came back while the catalog had no leader. They reached every broker, and acknowledged 177 records, all of which were lost. Old voters that had read of a revival in the bucket did the same.

**Cause.** Only a broker's own copy of the catalog retired a log. And `Supersede` stopped commands, but not records.

**Fix.** Each heartbeat says which incarnations its sender's catalog has closed. A replica that is closed by its own catalog, or by a later one, hears no peer and does not lead. A broker whose catalog is superseded, or that finds in the archive that a revived one is at work, takes no records or commits until a peer says which shards are still open (`node/node/revivals.rs`).

**Test.** `tests/recovery/test_revivals.py` and `test_replicas_that_come_back_to_a_revived_shard_take_no_record`.

**Cost.** A field in the heartbeat, since cluster version 4. Shards on the far side of a revived catalog stop, even those that nobody revived.
