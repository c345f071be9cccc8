# Four likely outages that have no small cure

A review ranked these among the ten likeliest outages, and suggested cures by their shared causes. All four are still [known issues](../../docs/known-issues.md#a-partition-or-a-broker-serves-nobody), with their expected failures. Only the two rules in the table were built.

## Brokers that limp or are saturated

The suggestion was to judge by longer spans and absolute limits. A broker that has limped since it took the greatest load differs from an overloaded one in that its queue stays short. Two rules used that, and both passed `a_broker_is_named_though_it_has_limped_since_it_took_the_greatest_load`.

| rule | what else it did, in the detector's own tests |
|---|---|
| A surge excuses a broker only while it is strained. | It named a broker that was only overloaded after 299 ms, since harm gathers as fast as strain. `a_broker_that_is_slow_for_its_greater_load_does_not_limp` failed. |
| [A load that builds no queue in 10 s is no surge.](../patches/a-load-that-builds-no-queue.patch) | The other tests passed. But it named, after 14.7 s, a broker with three times the others' load, writes of 60 ms and acknowledgements of 90 ms. Today's rule does not. |

That last broker is what a full disk queue looks like under producers that wait for their answers, and its successor would be as slow. Such a rule once [caused 239 elections](../long-runs-that-failed.md). So it needs long runs on quiet machines, and was not kept.

Two that limp of three can be named only on one broker's word, and every commit would still wait for one of them. Patience with a starved leader [was tried before](elections-on-a-starved-processor.md), and delays every real failover after a hiccup.

## A move that an outage catches

The suggestion was to move partitions only while the catalog and the bucket are healthy. But both expected failures begin with a healthy cluster, and the outage comes in the middle of the hand-over. So that rule cures neither.

- With over 64 producers, the target must [keep every chunk and give it back](a-hand-over-given-back-in-part.md) to a revived catalog. That changes its checkpoint, the revival and their model. Larger chunks would only move the threshold, and a chunk must fit in any log.
- Between the last seal and the hand-over, the two shards must [agree without the catalog](a-move-caught-by-an-outage.md). The model shows an offset used twice if the source goes on alone.

A mistake in either loses records, where today's rule costs a wait.

## Producers that wait at a full table

- Exact counts for each user, in place of [the sketch](small-users-at-an-overfilled-table.md), would admit the 20 newcomers of the expected failure. By arithmetic they use up the remaining reserves at about 32 rows, and the next one waits as before. That would cure the test and leave the outage.
- After many changes of leader, [only a search of the log and the bucket](rows-grew-with-each-leader.md) lets rows drop their earlier leaders' batches without a wrong answer.
