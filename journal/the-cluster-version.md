# The cluster version

**Problem.** During a rolling upgrade, old and new brokers apply the same logs. A new one must write nothing that an old one would misread, until the
operator gives up rolling back. With tagged fields the danger is quiet: an old broker passes over a field that it does not know, and reaches another state.

So the catalog holds a cluster version, which picks the formats of the bucket, the log and the peers' protocol. The options below were reasoned about, not measured.

**How a broker learns that it rose.** A shard's entries can reach a broker before its copy of the catalog has the upgrade. If it were rolled back just then,
an old build would find new entries on its disk, and nothing to say so.

| option | verdict |
|---|---|
| Each broker goes by its own copy of the catalog | Has that gap. |
| Two phases: every broker confirms, and only then may any write | Sound, but one broker that is down blocks the upgrade between the phases, and there is a third state to explain. |
| A version in each shard's log | Covers entries, but not messages or checkpoints. |
| **Every message carries its sender's version** | Chosen. It spreads as Raft's term does. A broker writes a higher version to its disk before anything from that message. It costs a byte or two a message. |

**Where the disk keeps it.** A file of its own would need a sync of its own, ordered before the log's. The manifest is in every write already, so the version
is a field there, and is durable no later than the first entry that needs it.

**What reading it again found.**

- A broker that was rolled back just as the upgrade was finished had the upgrade in its log. It applied the later commands in the old way until its process
  ended, and could keep the result in a checkpoint. It now stops at that command.
- Reviving the catalog can lose an upgrade that was not archived, after the shards have acted on it. The catalog's leader now repeats it.
- Any process that reached the peer port could stop a broker by claiming a later version. One that has caught up now believes only the cluster's brokers.

**Testing refusals needs an older build,** and at first there was none. `tuning.newest_version` makes a build act as one. The real upgrade builds the oldest
supported commit from git's history.
