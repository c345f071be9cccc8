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

## What this build refuses

| a build meets | what it does |
|---|---|
| a data folder of a cluster version at which it does not run | It says so and exits. It writes nothing to the log. |
| a data folder in which a log starts from before version 6 | It names that log and exits. It writes nothing to the log. |
| a bucket of either kind, in `weir restore` or `weir verify` | It says so and exits. It writes nothing to the bucket. |
| a peer in a later cluster version | It says so and exits. It takes nothing from that peer. |
| a cluster that is too old, while its own disk is empty | It says so and exits. |
| a peer's copy of a log that starts from before version 6 | It says so and exits. It applies none of that log. |
| a checkpoint from before version 6 in the bucket, while its own log is damaged | It keeps its log. |
| an archive without a snapshot of version 6, in `weir upgrade finish` | It refuses until the catalog's leader has taken one. A cluster that was founded before version 6 therefore needs its bucket to finish. |

### Tests

- `tests/upgrading/test_oldest.py` rolls a real cluster of a3d1acb5 to this build under load, rolls one broker back and forward again,
  finishes the upgrade, and restores from the mixed bucket.
- `tests/upgrading/test_fixtures.py` serves and restores the bucket and the data folders that each version left in `fixtures/`.
  It takes those of versions 1 to 5 through the steps above, with the real releases, and holds the refusal before each step.
- `tests/upgrading/test_versions.py` holds the refusals of an older build. It uses `tuning.newest_version`, which makes this build act as one.
- `crates/core/proto/tests/schema.rs` and each crate's samples fail when an encoding changes without a new version.

A log is applied to its last checkpoint, and this build does not have the rules of versions 1 to 5. So every shard, the catalog and the archive
must have a checkpoint that was taken at version 6. An idle one keeps its old checkpoint, because a3d1acb5 takes none when it finishes an upgrade.

At a3d1acb5, the catalog's log takes a snapshot after 16 MiB of commands, and the archive after 512 segments. A cluster that seals on every shard and changes its catalog all the time needs no help with either. After this build's `weir upgrade finish`, every shard seals, and the catalog's log and the archive each take a snapshot, so that the next release needs no steps of its own. With no new formats, that command succeeds and changes nothing.
