# After a restore from a copy, compaction deleted a committed record

**Who found it.** The independent tester of history, once in 18 random restores.

**How it showed.** A transaction's commit marker was in an object that the copy lacked, and the restore's made-up markers took every offset of that gap.
Readers rightly took the transaction for committed, since no list of aborts named it. After the next round of compaction its record was gone, and the key had its older value again.

**Cause.** Compaction had a rule of its own for a transaction's fate: the producer's next marker. It knew that this fails at a hole, but a filled gap leaves none.
So the abort of a later transaction took the earlier one too. If the producer never wrote again, the survey waited for ever instead, and nothing after it was compacted.

**Fix.** The survey goes by the lists of aborts, as a reader does, everywhere. A marker only says that its producer's earlier transactions are over.
The table of decisions and the special reading of lists at a hole are deleted.
The last stable offset is still asked of the checkpoint at a hole, and now also when a cluster that has been restored can get no further without it.

Keeping an empty hole in the catalog was the smaller cure. It would not have helped a cluster that has been restored already, and would have left two rules.

**Cost.** One more GET for each dirty extent that an abort touches, and for each further list that reaches back to it.
In a restored cluster, a transaction that stays open across two extents makes each try download the shard's checkpoint.

**Test.** `every_rewrite_of_any_history_removes_what_its_policy_allows_and_nothing_else`. One generator makes histories with every codec, links' gaps, trims, holes, lost commits and made-up markers.
Compaction, erasure, regrouping and folds all run on them, while a reader that follows the clients' rule is held against what was written.
