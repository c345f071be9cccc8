# Choosing raft-rs, and how little of it is used

**Problem.** One replication layer must carry the shards and the catalog, replay exactly in a simulator, let a replica stay
mute, and never copy an entry.

**The choice** was made from a spike before this code existed (three nodes in one process, memory storage, 4 KiB entries):

| | `raft` 0.7 | `openraft` 0.10 |
|---|---|---|
| entries/s, CPU per entry | 809k, 2.3 µs | 556k, 4.2 µs |
| commit p99 at 5,000/s with a 3 ms floor | 3.51 ms | 3.62 ms |
| 256 KiB entries through protobuf | 18k/s, 59 µs | |
| replays from a seed | yes, once its one random draw is overridden | needs an async runtime and its clock |

Speed decided nothing. `raft` has no I/O or clock, so it won. The price is a release from 2023 and two advisories, which
stay out of reach as long as no protobuf is parsed from the network.

**How it is driven.** The usual way is `RawNode` and `Ready`. Reading the source showed that this would cost us five things.
These were reasoned about, not measured against each other:

| With `RawNode` | What we do |
|---|---|
| A follower's messages, heartbeat answers included, wait for its last fsync | Drive `Raft` itself. Only acknowledgements wait for entries; everything waits for the vote |
| Entries are applied only once on the *local* disk | Apply at commit: a majority has them |
| The window counts messages; a read for applying must not block | The library sees only positions. `Storage` has entries "unavailable" except those we have just loaded and that fit a window in bytes |
| Ticks, a random timeout, and a burst of them after a pause | Never tick. Deadlines are ours, drawn from the replica's life |
| A snapshot is refused if its receiver is not in it | Checkpoints are installed outside the library |

**Membership takes effect when appended, not when applied.** raft-rs applies it with the entry, which is safe only if the
commit index is as durable as the log. Ours is a hint that may be lost, and a replica two changes behind could be elected by
a majority that no longer exists. So the library's configuration is set from the last membership in the log, and set back if
that entry is replaced. A voter is removed outright and never sent that entry; `is_dismissed` is how it finds out.

What is left to the library: terms, votes, log matching, the commit rule and each follower's progress.

**Measured.** Three replicas in one thread, 40 KB entries, a `confirm` with each, no encoding: 2.3 µs and 4.08 messages an
entry, for all three together. In simulated time (1 ms each way, 1-3 ms a write, 2,000 seeds each), until a new leader:

| | p50 | worst |
|---|---|---|
| leader killed, sockets closed | 36 ms | 40 ms |
| leader paused | 352 ms | 457 ms |
| leader's disk stalled | 432 ms | 458 ms |
| hand-over | 8 ms | 10 ms |

**What the tests found.**
- *A full follower can be elected.* 3 of the first 200 seeds stopped for good: the leader had no room for any entry. Having it
  hand over to a voter with room looked like the cure, and 5,000 seeds passed. Then 5 of 20,000 stopped with every electable
  voter full. The cause was earlier: followers filled up on entries that their leader had already dropped. Appends now carry
  the leader's checkpoint index; a follower behind it stops at 7/8 and is sent the checkpoint. 25,000 seeds pass.
- *Pre-vote does not prevent a split vote.* Two followers that time out within a round trip grant each other's trial, both
  stand, and lose a whole timeout. The higher id now withdraws.
