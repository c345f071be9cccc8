# Making a Raft entry cheap

**Problem.** An entry cost about 500 µs over its three replicas, however small it was. It woke a thread eleven times, and each woke with cold caches.

**What was built.** A broker's shards propose on the same ticks, and share one write of the log and one write to each peer.
The first shard thread writes a quick disk itself, and the log's thread stands in for it if a write is slow after all.
