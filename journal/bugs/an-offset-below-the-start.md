# An idle group's offset was dropped below the start

**How it showed.** A stopped group was at 10, and the topic was trimmed to 11. The group's offset became -1, and kafka-go then read none of the 89 records that were kept. On Kafka it reads them all.

**Cause.** The coordinator dropped such an offset, on the theory that [nobody could resume from it](../expiring-groups.md). But clients treat an offset that is too low and no offset differently.

**Fix.** The rule is gone, and the coordinator no longer knows any partition's start. An offset goes when it, its group or its topic is deleted, or by `groups.retention`.
It needs no cluster version, since only what a leader proposes has changed. A leader of an earlier build still drops them.

**Tests.** `test_a_committed_offset_does_not_fall_when_the_start_passes_it`. The simulator's oracle no longer excuses it.

**Cost.** By default nothing frees the room of abandoned groups. An offset weighs 32 bytes and its metadata, and a shard has up to 64 MiB, of which one user's new groups get half.
That is about a million offsets, or 260 groups of 4,000 partitions, for each shard. Then new groups are refused, after a trouble has said so.
`weir status` shows the room that is taken, by a new field in the heartbeat from cluster version 4.
