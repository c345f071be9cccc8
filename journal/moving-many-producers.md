# A partition with over 8,192 producers could not be moved

**How it showed.** `weir move` said that the move was called off.

**Cause.** A partition's producers travel in one command of the catalog, and then in one entry of the target's log. The bound on them was a constant, made for the smallest log and 32 moves at once.

**Fix.** The source's leader works the bound out, and puts it in its `Freeze`. Between them, the moves that are under way may carry as many producers as a shard remembers, and none more than 45,000.
The bound first went by the catalog's quota and the largest rows, which left logs of 64 MiB at 8,192. Now the bytes are counted once the partition is frozen, and beyond 8,192 producers they may take a quarter of that quota.
So with the default log a partition can move though every van of the fleet writes to it. No producer is left behind, since its retry would be stored twice.

**Test.** `tests/reshaping/test_moves.py`.

**Cost.** Cluster version 4. Such a hand-over is a command of a few megabytes. A move whose bytes do not fit is called off only after its pause.

**What is left.** The bounds remain, as a known issue: `test_a_partition_takes_the_whole_fleet_along_and_knows_its_retries[46000]`. To be rid of it, the target would have to read the producers from the source's sealed checkpoint, and log them in parts. That has not been tried.
