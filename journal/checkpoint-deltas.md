# Checkpoints that hold only the producers that changed

**Problem.** 400,000 vans that take a new producer id every five minutes leave 5.3 million rows in [each shard's table](one-table-of-producers.md).
At 11 to 20 bytes each, a checkpoint would be about as large as the minute of records that it follows. Nine tenths of its rows would be the same as in the last one.

| option | what it writes at a cut | verdict |
|---|---|---|
| the whole table | all of it | It nearly doubles the fleet's uploads. |
| the rows that changed since the last whole checkpoint | 45% on average, by arithmetic | A restore needs only two objects, but it saves little. |
| the rows that changed since the last cut | a tenth, and the whole once the deltas outweigh it | Chosen for the bucket. |
| rows inside the data objects | a tenth | Retention could delete them within the window. |

Only the chosen one was built. With 10,000 rows that take 110 kB, a cut after one more batch uploads under 20 kB, its archive segment included.

Each row has the time of its last change. So the upload's job makes the delta from the whole checkpoint, and the shard knows nothing of deltas. A delta is a field of the
checkpoint's own message, so appending it to its base gives bytes that every reader of checkpoints already takes. A delta that would be over half of the whole is not made, which is the usual case for keyed producers.

A base must be archived, or a revived catalog could record another leader's object in its place. A chain is superseded as a whole, and a seed keeps its chain.
If a copy of the bucket lacks any link, the restore treats the checkpoint as missing.

**On disk** the entries already are the changes. So a replica with many producers puts off its truncation until that frees four times what it writes, for ten minutes at most.
Incremental checkpoints in the log would have changed Raft's snapshots and the repair of damage. Every replica still encodes the whole checkpoint in a job at each cut, which takes 151 ms for 1.3 million rows.

**Recall.** A restore with no checkpoint used to go back by the records' own times, which producers choose. Each seal now names the entry up to which batches are past their window, and the restore reads all that follows it.
