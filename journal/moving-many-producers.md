# A partition with over 8,192 producers could not be moved

**How it showed.** `weir move` said that the move was called off.

**Cause.** A partition's producers travel in one command of the catalog, and then in one entry of the target's log. The bound on them was a constant, made for the smallest log and 32 moves at once.

**Fix.** The source's leader works the bound out, and puts it in its `Freeze`. The moves that are under way share a 16th of the smallest quota, and none may carry more than 45,000 producers.
So with the default log a partition can move though every van of the fleet writes to it. No producer is left behind, since its retry would be stored twice.

**Test.** `tests/reshaping/test_moving_many_producers.py`.

**Cost.** Cluster version 4. Such a hand-over is a command of a few megabytes.

**What is left.** A bound remains, as a known issue. To be rid of it, the target would have to read the producers from the source's sealed checkpoint, and log them in parts. That has not been tried.
