# A revival left groups past their output

The independent auditor found that the documents called this a limit. A revival lost a transaction's records, while a group on another shard kept its offset, and so skipped that input. The report only named the group.

**Cause.** Only a restored shard used its fallbacks.

**Fix.** From cluster version 6 the catalog records where each disaster has cut a log off, and every shard logs that. A group goes back if its transactions wrote beyond such an end.
To take every group back would have made applications repeat input that had nothing on the lost shard.

A running consumer would go on from its position, so every id that commits offsets is fenced. Expelling the group's members would have missed those that assign partitions to themselves.

A disaster may drop a pending offset that was its group's first. That group gets the log start, since the clients' default would skip to the end.

**Test.** `a_revival_takes_a_group_on_another_shard_back_only_if_it_loses_that_groups_output`. The simulator now follows each group's last offset back through all its transactions, after revivals too.

**Cost.** After any revival, every exactly-once application must start again. A transaction that was ending on the lost shard loses its offsets, since nobody can say whether all its records are kept.
