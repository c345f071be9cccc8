# Deleting only what the archived catalog proves dead

**Problem.** I8 wants proofs from the *archived* catalog, but a keeper has only the current one, which
runs ahead. If it deleted a topic's objects on the strength of an unarchived `DeleteTopic`, a restore would
bring back a topic without its records.

**Options** (reasoned about; only the last was built):
1. Keep a second, archived catalog inside the first, and replay into it on `Archived`. Every command is
   applied twice on the latency-critical thread, and checkpoints hold two indexes.
2. Stamp every fact with the version that made it. Each new kind of fact is a chance to forget.
3. Take a copy of the catalog, which is cheap, and wait until the archive has caught up with it. The copy
   then *is* an archived catalog. Eight lines (`Keeper::archived_catalog`), and snapshots use it too.

There is no queue of objects to delete. The keeper deletes and then proposes `Swept`; until that is
applied the index still names the objects, so a successor finds the same proof and repeats the work.

A proof from any prefix of the archive stays true, so a stale keeper or an old generation could delete
safely. It still checks its standing first (the bucket's owner, the next slot, the snapshots) and stops if it
is not at the head: with the wrong bucket, a proof is about somebody else's objects.

The checkpoint that a revived or restored shard starts from is kept while that incarnation lasts, since a
slow broker may fetch it after newer ones are sealed. That is one small object for each shard.

## Retention without reading the index
Asking the index for each partition's oldest extent takes up to three GETs: at 4,000 partitions every ten
seconds, 1,200 a second to learn nothing (arithmetic, not measured). The keeper remembers when each
partition's first extent expires, and looks again only then, and at most once in a thousandth of the retention
time: two hours at 90 days. A test shows that no request is made while nothing is due. A partition with
`retention.bytes` is still looked at on each turn in which it has grown.

Retention waits while a restored cluster is read-only, so that its operator can lengthen it first.

## What the seeded test found
It runs three generations on a bucket with errors, lost replies, late PUTs and corrupt reads, with keepers that
crash or linger, and demands that in the end the bucket holds exactly the live objects.
- Ten or so released objects stayed. They went once the index stopped counting an object as named after a late
  PUT had brought it back from being swept.
- Four orphans were always there, all index objects of an old generation. A cut-off keeper saw the same fold due
  on every turn and uploaded it again each time. Folding now checks its standing after a fold goes unrecorded.
- The same seed gave different runs: tokio's `watch` channel, in the test's harness, wakes waiters in a random
  order. With `Notify` a seed replays.

After that, 140 seeds passed; the suite runs 20.
