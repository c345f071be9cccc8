# The moment of a restore from a copy

**The problem.** An independent tester made random copies of a bucket, under eight transactional producers with moves. Of 25 that lacked some objects, 11 hid half of a committed transaction. Others showed an aborted record, let a group skip input, or lost trimmed input.
The causes were alike. The catalog stops at one moment, but the restore took log starts, groups and the memory of commits from the latest one that it could find. Each of those is sound only beside the seals of its own moment.

**The rule.** State comes from the restored moment or an earlier one. Later checkpoints are witnesses: they may name an open part or show a commit. The options were weighed by reading, and only the chosen ones were built.

| question | option | result |
|---|---|---|
| the donor | The newest, with fallbacks and commits from earlier ones. | It keeps the most commits, but leaves plain groups ahead of records that are lost, so they skip. |
| | The catalog's own, else the newest before, else the first after. | Chosen. An earlier one only makes consumers repeat, and the shard's time says so. |
| groups | Lower every group in a transactional input to one checkpoint from before the loss. | It takes one read, but sends a plain group that began since then to the log start. |
| | Read back through every checkpoint since. | Chosen. It is exact wherever none is missing. |
| a part with no name | Take the transaction that its coordinator has open in that partition. | The two checkpoints are of different moments, and a classic producer keeps its epoch, so this could commit an aborted record. |
| | Take the name only from a checkpoint of the same partition, or else ask the operator. | Chosen. |
| log starts | Trust `backup.window`, and never raise one. | A copy that lags further would leave readers stuck. |
| | Look for the released objects. | Chosen. |

The stand-in's own search for open transactions is deleted. It ran after the claim, so what it found could not be refused.

**A wrong guess.** A commit marker among the restored records seemed enough to decide the other parts. But its transaction's number is only in the log's entry, and not in the stored batch. So such a marker can only make its producer's open parts undecided.

**The result.** All of 50 of the tester's random copies now pass its checker, which gives `--abort-undecided` and excuses only the records that the restore names.

**What it meets.** No format changes, so it holds at every cluster version: the findings go into the fallbacks and runs of commits that a checkpoint already has. A partition that has moved is judged by the checkpoints of both shards.
