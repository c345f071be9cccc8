# A shard between two moves could never be revived

**Who found it.** The independent tester of [the fix that lets a move's target open at once](a-move-caught-by-an-outage.md), which caused it.

**How it showed.** One partition moved from shard X to S, and another from S to T. Neither hand-over was archived when S and the catalog lost their majorities. After the catalog's revival, that of S never ended.

**Cause.** Three waits formed a circle. The revival of S waited for T to give back its hand-over. T first had to give back the last seal of S. That seal had records of the partition from X, so it waited for the first move to be settled, which only the revival of S could do.
The earlier rule forbade only circles of moves.

**Fix.** No shard is both a source and a target of moves that may fall into doubt. The later of two such moves waits for the archive, as all did before cluster version 6. Every circle has such a pair, so the search for circles is gone.

A move that is handed over does not count, even if that is not yet archived. A source hears of a new move only once it is archived, and the archive keeps the catalog's order. So the rule need not ask how far the archive has come, which a replay might answer differently.

**Cost.** The later move pauses its partition for longer, and for as long as the bucket is down if that fails just after the hand-over. Only an operator can order such a pair: the planner begins no move while any is under way, and no shard is on both sides of one plan.

**Tests.** `a_shard_in_the_middle_of_two_moves_can_be_revived_after_the_catalog` failed before with `AwaitsShards`. It orders the moves both ways.
From cluster version 7 [the later move is queued instead](chained-moves-over-a-slow-bucket.md), which ends that cost.

The same tester saw that the simulator's oracle excused too much. When a target was lost, it forgave even the records that the living source had committed. It now demands those.
