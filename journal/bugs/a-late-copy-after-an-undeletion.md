# A late copy of an aborted batch was stored after an undeletion

**Who found it.** The simulator, at seed 1013 of `--reshaping --wild transactions,undelete,revivals`. The build was 5924cf8b without d8752dfa's change to the core, and served as a control. The seed passes with that change, which shifts the timing.

**How it showed.** A classic producer stored its epoch's first batch at 123, and aborted. The topic was deleted and brought back. A late copy of the batch came on a new connection, and was stored at 136, inside a later transaction.

**Cause,** from reading. After the abort the copy no longer counts as a duplicate. `doubt_sequences_in_undeleted` then forgets the next sequence, so sequence 0 is taken, where it would otherwise be stale.

**Fix.** None was tried. Nobody has shown that a stock client can reach it, and it has no test.

Two other seeds of those 300 failed, and were read. Both seem to meet documented limits of logs of 1 MiB.
In 1087 every shard was over its limit of groups, so a new group's commits were refused.
In 1180 an offset was missing after four undeletions, while its shard had no room for groups. Such an offset stays among the deleted ones, but the trace does not show that it did.

Cluster version 7 has [another rule](../no-write-outlives-its-abort.md), which ends what is left here.
