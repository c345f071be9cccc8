# The balancer never acted on a load with lulls

**Found by** the independent tester who checked a record of clients' requests against the promises.

**How it showed.** With `balance.after = 15s`, librdkafka sent 48 MB to one shard every 6 s. Nothing moved in 78 s, in two runs of two. The same bytes, sent evenly, brought a move within 24 s.
A steady producer that a full log held back over a slow bucket brought no move in 120 s either.

**Cause.** A leader reports the rate of one window of 2 s. The planner forgets that a broker carries too much at the first window in which it does not.

**Cures that were weighed.** Nothing is lost by the bug, while each needless move pauses a partition.

| cure | why not |
|---|---|
| Let the symptom outlast a short lull. | Bursts that alternate between brokers would then count as lasting on each. The moves would also be chosen by one window's rates, and so by whichever burst came last. |
| Plan by the mean over `balance.after`. | That looks right, but is not small. It needs means for partitions too, of which a leader reports only the 24 busiest, and they must be corrected at every move. The quick remedies still need the last window. |

**Fix.** A later one takes half of each. A broker's symptom lasts for as long as its mean since the onset is over the limit, which is one running sum (`node/planner/load/surpluses.rs`). Bursts that alternate between brokers have no such mean.
The moves are still chosen by one window, but only by one in which that broker carries too much. The tester's run with librdkafka was not repeated.

**Tests.** `lasting_uneven_traffic_is_evened_out_though_it_has_lulls` failed before. `bursts_move_partitions_only_if_their_mean_is_too_much` has the tester's rates.
