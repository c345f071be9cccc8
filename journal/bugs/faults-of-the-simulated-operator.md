# Two runs that failed by the simulated operator's fault

Each showed in a plan that `scripts/seeds` does not have. No broker was changed for them. The seeds give other runs once the broker changes.

## A revival in a cluster that had been replaced

**How it showed.** `--wild instead` without `meanwhile` failed 4 of the 120 seeds from 93000000: "P6: 0/2 had reached 21, and ends at 0".

**Cause.** The operator read advice, a restore replaced the cluster, and it then followed the advice in the old one. It told the oracle what the old disks held, and the oracle demanded that of the restored cluster.
With `meanwhile` it sent no such command, which hid this.

**Fix.** It sends the command in every plan, and tells the oracle nothing. So a late revival is now tested, and must change nothing in the restored cluster. Those 120 seeds pass, and 40 more.

## A minority of two replicas

**How it showed.** Seed 92000226 of `--rotting --wild dense,snipe,upgrade` was stuck before a partition took a write.

**Cause.** A shard was revived at 33.9 s on the two brokers that were ready. The third was ready at 36.8 s, when the catalog also got a new leader, which listens for 2 s before it plans.
At 38.2 s one of the two fell deaf for good. The run had taken it for a minority, since the shard had all the replicas that the catalog wanted.

**Fix.** `choose_a_minority` demands three replicas of every shard first, as it did of the catalog. A planner that adds none now fails the run.

A third run was at first put down to the operator too, and was [a bug](a-repair-that-waits-for-a-short-disk.md).
