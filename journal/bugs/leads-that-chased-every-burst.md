# With a short `balance.after`, leads chased every burst

**How it showed.** Seed 56 of `--reshaping` never came to rest. While one broker's disk was stalled and the load shifted, the balancer moved a lead every 7 s, often back to where it had been.

**Cause.** The wait before a transfer doubles for each one that was made lately, and "lately" meant within `balance.after`. The simulator sets that to 2 s,
which is less than the balancer rests after a step. So each transfer was forgotten before the next, and the wait never grew.

**Fix.** Transfers are remembered for five minutes at least, which is the default of `balance.after`.

**Test.** `leads_do_not_chase_every_burst_if_balance_after_is_short`: leads moved in all 27 bursts, and now move in five at most. And that seed.

**Cost.** With a short `balance.after`, a broker that keeps up can wait as long as by default before it sheds leads, which is 68 s at most. Partitions move as soon as before,
so a burst that outlasts `balance.after` now often moves partitions, which pauses them, where a transfer used to come first. In the planner's test, with partitions allowed to move,
that was so in 26 of 27 bursts of 10 s at a `balance.after` of 2 s, against none before, and in 21 of 27 bursts of a minute at 10 s, against 6.
[The figures for hot spots that move](../the-fleet-and-larger-clusters.md#hot-spots-that-move) were measured before this.

The wait does not grow just after a broker is lost, since its load is no burst. [It does five minutes later](bursts-while-a-broker-stays-down.md).
