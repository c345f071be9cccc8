# The status advised a revival that could not yet succeed

**Who found it.** The independent tester of the operator's tools.

**How it showed.** After the catalog's revival, a move from shard 0 to shard 2 was in doubt. The status advised shard 0 first, and that revival failed after a minute with "revive it first", of shard 2.

**Cause.** The advice went by the shards' numbers. Only a command that named several shards knew the order.

**Fix.** The advice puts a move's target before its source, by the rule with which the catalog refuses the revival. The source's dry run names the target. It still prints a command, since the move may be settled meanwhile.

**Cost.** None.

**Test.** `test_the_target_of_a_move_in_doubt_is_advised_before_its_source`, which failed without the fix.
