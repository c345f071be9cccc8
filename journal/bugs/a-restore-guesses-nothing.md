# A restore guesses nothing

**The problem.** Three tests were expected to fail, and each showed a restore from a copy that answered a question which the bucket cannot answer.
It assumed that replication had stopped, and later deletions took its records. It took the era that had sealed last, [which can be a rehearsal](a-rehearsal-and-its-last-seal.md).
And it aborted [every transaction in doubt](markers-that-a-restore-made-up.md), or showed aborted records if a gap had no room for all the markers.

**The rule.** Such a question goes to the operator. The restore refuses before it writes, and prints the whole command that would go on. No format changes. The options below were weighed by reading.

## Replication

| option | result |
|---|---|
| Copy every object to a prefix of the restore's own. | It is safe without any word. But 2.3 PB takes days and doubles the storage, so the largest clusters would need the word anyway. |
| List the whole bucket twice. | It takes hours, and still says nothing of a deletion that comes a minute later. |
| Require `--sole-writer`, and list a part twice. | Chosen. The listings cover the archive, the heartbeats and the first page of each of the 16 folders of objects. |

The listings are at least 5 s apart, and enclose all that the restore reads. They cost at least 36 requests. A false word can still lose records, as a false `weir vouch` can.
The restore still copies each shard's checkpoint under its own key. That is cheap, and every cluster deletes checkpoints.

## Eras

| option | result |
|---|---|
| Ask only if an era goes on beyond the claim that ended it. | This was the first plan. But if nothing was copied after a rehearsal, the archive is one unbroken line, and the rehearsal's test records and deletions become real. |
| Ask whenever the archive shows two eras. | Chosen. It needs no comparison of seals and no reading of claims, so `fork.rs` halved. |

The cost is one more flag for a second restore from a copy, until the earlier era's archive has been pruned.

## Transactions

A transaction is decided if a checkpoint shows that it was committed or stayed open, if a later list has its abort, or if the index says that a lost abort began at its first offset. Any other is named and refused.
That includes one whose marker may be in a partition's last object, with no later checkpoint. Such a transaction used to be aborted without its offsets being named.

A gap has an offset for each true abort, but more transactions may be undecided there.

| option | result |
|---|---|
| List an abort without a marker. | Clients end an abort at a marker, so they would hide the producer's next transaction too. |
| Rewrite the records before the gap, with markers in place of the undecided batches. | It keeps other producers' records. But it rewrites every extent back to the last such batch, for a case that needs a tiny object and its checkpoints to be lost together. |
| Give up the extent before the gap, and look again. | Chosen. It is what a missing object already does. The refusal names those offsets. Each round looks for every recent object again. |

## What it meets

- **A slow bucket.** The watch has a least duration, and no deadline. It is tested at a steady 2 s.
- **An interrupted restore.** What it wrote is there before the next try's first listing. Once it has written its era's first segment, the next try needs a higher era and `--from-era`.
- **A running cluster in the same bucket.** Its seals and heartbeats are changes, so the restore refuses if it sees one.
- **An upgrade.** The rule is in the command alone, so it holds at every cluster version.
