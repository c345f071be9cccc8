# A partition with over 8,192 producers could not be moved

**How it showed.** `weir move` said that the move was called off.

**Cause.** A partition's producers travel in one command of the catalog, and then in one entry of the target's log. The bound on them was a constant, made for the smallest log and 32 moves at once.

**Fix.** The source's leader works the bound out, and puts it in its `Freeze`. Between them, the moves that are under way may carry as many producers as a shard remembers, and none more than 45,000.
The bound first went by the catalog's quota and the largest rows, which left logs of 64 MiB at 8,192. Now the bytes are counted once the partition is frozen, and beyond 8,192 producers they may take a quarter of that quota.
So with the default log a partition can move though every van of the fleet writes to it. No producer is left behind, since its retry would be stored twice.

**Test.** `tests/reshaping/test_moves.py`.

**Cost.** Cluster version 4. Such a hand-over is a command of a few megabytes. A move whose bytes do not fit is called off only after its pause.

**Since cluster version 5** the producers travel [in chunks](../one-table-of-producers.md#moves), and no count bounds them. A move that did not fit was still called off only after its pause, and with no reason for the operator.
Now each leader reports the room in its table, and its eight partitions with most producers. `weir move` and the planner check a move against that, and the source checks the true count before it freezes the partition.

A table that is under five eighths full may hold only rows past their window, which it would drop for the newcomers. So it takes any partition that an empty table could hold, and may be overfilled for a while.
Counting its rows in full would have refused such a move for up to a day. The bytes are estimated from the first 64 rows, so the count of the true bytes after the freeze stays as the last check.
