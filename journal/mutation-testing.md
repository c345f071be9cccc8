# Mutation testing of Raft, rejoining, the log, placement and the ledger

**Problem.** [Planted bugs](planted-bugs.md) are the ones that we thought of. `cargo-mutants` changes every operator, guard and return value in turn,
and so shows which lines no test would miss. It was run on commit 09624be. Code that came later has not been mutated.

**Result.** 844 of the 3,826 mutants that compile survived. 71 new tests and one new assertion kill 173 of them, among which are all that we
found to touch safety. None showed a bug in the code as it stood, and no guard was deleted.

| part | mutants | do not compile | caught | hung | killed by a new test | still alive |
|---|--:|--:|--:|--:|--:|--:|
| `raft`, with rejoining and repair | 2,112 | 263 | 1,399 | 28 | 98 | 324 |
| `wal` and `log` | 1,568 | 184 | 1,078 | 67 | 32 | 207 |
| `replicas`: the node's shard replicas and their placement | 312 | 42 | 134 | 1 | 23 | 112 |
| `ledger` | 366 | 43 | 272 | 3 | 20 | 28 |
| all | 4,358 | 532 | 2,883 | 99 | 173 | 671 |

Every mutant was run. `Display` and `Debug`, the formats' samples and the simulated disk were not mutated.

"Survived" is not "survived `scripts/test`". A mutant met the tests of its own crate that reach it, for up to 5 or 6 seconds of CPU, and then the
node's tests and simulator seeds that reach it, for 5 to 16 more. It met no test on real processes. Ten survivors in placement then met 150 seconds
of the simulator's stories and seeds, which caught two.

## What no test had noticed

| with this change | the tests passed, though | now held by |
|---|---|---|
| a leader counts an acknowledgement, or a heartbeat's response, of an earlier term | it commits what no majority has, or serves a stale read | `raft/src/replica/tests/raft.rs` |
| a follower answers the heartbeat of a term that is over | a deposed leader is confirmed | the same |
| a leader says "you are no voter" before a quorum confirms it | a voter skips the rejoin | the same, though an older test is named for this rule |
| a replaced disk is heard, or its vote or acknowledgement goes on counting | two disks are one voter twice | `tests/disks.rs` |
| a voter's first answer counts in a rejoin | a commit of the earlier process is missed | `tests/rejoining.rs` |
| a damaged checkpoint is copied to a peer, or written back from memory | an empty state passes for a good one | `tests/rejoining.rs`, `tests/repairing.rs` |
| a snapshot's parts come from two processes, or two offers share a number | the state is a mixture | `tests/snapshots.rs` |
| a segment's size is not rounded down to a block | a log with an odd `log.capacity` is not found again | `wal/tests/log/corners.rs` |
| the segment with the newest manifest is written over or given up | votes are lost | the same, and an assertion |
| `fsync` at start does nothing; a write that failed is made again | what is not durable passes for durable | the same |
| an entry's header does not cover the log's secret | a client's record can pass for an entry | the same |
| a seed is claimed before it is on disk, or votes without a grant | a shard starts twice, or with empty disks | `node/tests/alone/placement.rs` |
| a log is dropped on a broker's heartbeat, or its tombstone is forgotten | the only copy goes, or a second log begins | the same, and `tombstones.rs` |
| a leader always reports no unsealed bytes | an operator destroys disks that hold records | `node/tests/alone/unsealed.rs` |
| a thaw opens a partition that was handed over | two shards give out one offset | `shard/src/ledger/tests/moves.rs` |
| the limit on unsealed records is gone | the hole after a disaster is too narrow | `shard/src/ledger/tests/limits.rs` |

Nearly all have one shape: the guard matters only when messages cross in one order, or when a second guard has failed too. A random cluster seldom gets
there. So Raft's new tests use no cluster. They drive one replica and play its peers by hand, and all 38 take 30 ms.

## The 671 that are alive

Each was read in its place in the code, and judged by reasoning alone. The line between liveness and speed is drawn by file and function, so it is rough.

| class | raft | wal | replicas | ledger | for example |
|---|--:|--:|--:|--:|---|
| liveness: a wait, a refusal or a stop | 224 | 128 | 67 | 4 | timers, whom to transfer to, quotas and room, draining, asking again |
| speed or memory | 53 | 34 | 26 | 21 | inflights, caches, the sparse index, pacing |
| words and metrics | 33 | 22 | 10 | 0 | log lines, troubles, counters |
| equivalent | 14 | 21 | 3 | 3 | below |
| a second guard of what another holds | 0 | 2 | 6 | 0 | below |

The liveness survivors are a real gap. Many are in the code for short and full disks, which only the simulator's stories and the tests on real processes try.

The equivalent ones and second guards that lie on a path to a promise:

| change | why no answer differs |
|---|---|
| `assert_is_safe_change` does nothing | It is an assertion, and the code that it checks is right. |
| an append at the very end counts as replacing | It cuts nothing. |
| a truncation keeps the term or membership at the checkpoint's own index | The checkpoint says the same of that index. |
| a rejoin takes a settled membership that is as new as its own | A committed index has one membership. |
| a copy is served that ends where it begins | It has no entries, so nothing is sent. |
| the mark's write is looked for though it is the newest whole one | It finds that write again, or one of another process, which is refused. |
| a sparse index entry stays at the end of a stream that was cut | It is of a dropped entry, and that stream never grows again. |
| the parser takes more bytes at once, or a looser length | The header's checksum decides. |
| `\|` becomes `^` in flags and packed fields | The bits do not overlap. |
| a bound of 2⁶² is off by one | No arithmetic overflows there either. |
| any command of a leader's term may start its service | The term's first entry is applied before any other. |
| a drain takes the upload of an earlier drain | Both are of one committed range. |
| five changes to who agrees that a log may be dropped | Each still needs a confirmed leader's word that the replica is no member, and leaves a tombstone. |
| batches are proposed to a shard that is not writable | The ledger refuses them. |
| an identity with an absurd segment size is believed | It must first pass its checksum. |
| any error in one copy of the identity counts as a bad sector | With no good copy, the start still fails. |

## How it was run

| option | cost | |
|---|---|---|
| `cargo mutants --jobs` | about 12 core-seconds a mutant, so 14 core-hours before the simulator | Its copies of the tree get new file times. Six jobs had tested nothing after five minutes, as each built every dependency again. |
| one copy for each job that keeps the times, and `--in-place` | 1 to 4 seconds to build each mutant, and then every test up to the first that fails | This is `scripts/mutants`. |
| every mutant in one build, each behind a switch | 2.6 core-hours, with the simulator | This gave the counts above. |

The third is known as mutant schemata. A throwaway script wove `cargo mutants --list --json` into the source, and dropped each mutant that the compiler blamed.
One run of each test showed which switches it passes, so a mutant met only those tests. A new test was tried against every survivor in seconds.
The 49 mutants of constants cannot be switched, and were run by `cargo-mutants` itself, against their crate's quick tests.
As a check it also ran 147 of the ledger's, and agreed on every one.

The script is not kept. It rewrites source by byte offsets, needed mending by hand three times, and would be one more tool to keep working.
`scripts/mutants raft -- --in-diff FILE` mutates only what a change touches, which is the usual need.

**Wrong guesses.** We expected the survivors to be timers, windows, caches and logging, and four in five were harmless to safety in such ways. But the term check on an
acknowledgement is Raft's most basic rule, and it was among the rest. And "unsealed bytes" was first filed under metrics, until a second reading found who acts on it.
