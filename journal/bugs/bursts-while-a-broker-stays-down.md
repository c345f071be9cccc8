# While a broker stayed down, every burst moved leads or partitions

**How it showed.** It was found by reading, and then in the planner's test. With one of three brokers down for ten minutes, 25 of 27 bursts of 10 s moved something, and 12 of them moved partitions, which pauses those.

**Cause.** A lost broker's load is no burst, so the balancer spreads it without its usual patience. It went on so for as long as a shard had a replica on that broker. With three brokers nothing is rebuilt elsewhere, so that is until the broker is back.

**Fix.** The haste ends five minutes after each loss.

**A cure that was not taken.** To let only the transfers of leads wait made it worse: 23 of the 27 bursts then moved partitions.

**Tests.** `leads_do_not_chase_every_burst_while_a_broker_stays_down`, `a_second_loss_is_spread_as_quickly_as_the_first`.

**Cost.** From then on, a broker that carries too much but keeps up waits as long as in a healthy cluster. Bursts are still followed in those five minutes.
They begin again when the balancer forgets what it has seen, as it does at a new leader of the catalog and under overload.
In the planner's model, with nine shards on nine brokers and no repair, traffic that began 400 s after a loss left the stand-in at up to twice the mean for 311 s. With 18 shards it took 6 s.
