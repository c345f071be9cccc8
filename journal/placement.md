# Placement: repair, joining, draining and even load

## The problem

Shards were placed once, at founding, and the catalog's voters were simply the first three brokers
in rack order. A dead broker left its logs one failure from stopping for good, and a new one did
nothing. Raft could already change members safely, learner first; nobody decided to.

## A planner with no plan to lose

Two shapes were weighed, neither measured. One records each operation and its stage in the catalog.
The other records only what is wanted, and has the catalog's leader work out the next few steps
afresh, four times a second, from what the leaders announce. The second has no recovery code: a
crash at any step leaves a wanted membership, which each log's own leader steps toward. All that the
planner remembers is since when a broker has been up or down. Every broker tracks that, or losing
the catalog's leader would start the five minutes again.

A wrong plan cannot lose a record, but it can cause a storm of copying. So nothing is repaired:

- in a log that has no leader, since it could not change its members anyway;
- off a broker that the log's own leader still has in sync: then only the planner's link is broken;
- when the planner misses half of the brokers that hold anything. Two of three voters can keep a
  leader in a corner of ninety brokers;
- in a leader's first two seconds.

Each step of spreading lowers (rack crowding, then unevenness), so it ends. For leaders a greedy swap
is not enough, because the busiest and the idlest broker may share no shard; the lead is passed
along a chain. A newcomer goes last in a shard's list, so the preferred leader always has the log.

Measured with four brokers at 60 MB/s, on a machine with a load average of 46 on 32 cores: a killed
broker held three shards with unsealed tails of 154, 31 and 231 MB. With `repair.after` at 3 s, every
log was whole again 5.3 s after the kill. On separate machines it took over 30 s at first, and then 12 to 22: see [Catching up](catching-up.md).

## The log's budget

A broker's replicas share one budget, so a new one shrinks the others' quotas. A replica keeps its old
limit until it is under half of the new one, since it needs entries to get smaller. Starting the
newcomer at once could therefore overfill the disk (I11). Now it waits, and `status` says so. The
price: with the bucket down and the logs filling, a repair waits for the bucket.

## Draining

A drained broker that still runs would register again at once. So the catalog keeps it as *retired*,
with its addresses, which also lets `--undo` work after the end. It is retired only when every log's
leader says that it does without it, because that is when the operator switches it off.

A removed replica used to drop its log on an announcement, which can be old, or tell of a removal
that never commits. It now waits for a confirmed leader's word. That made it depend on finding that
leader, and the simulator showed (5 seeds in 1,200) that it canvassed only the voters it remembered,
none of whom need lead. It now asks every broker.

## Even load

Load is the bytes produced to the shards that a broker leads. Followers' work and consumers are not
counted, and the mean is over the brokers that lead a shard: with more brokers than shards, run
`weir add-shards`. A batch costs one addition. Every 3 s a leader turns the counts into rates, and
announces the total and its 24 busiest partitions, whatever their number.

Moves begin when a broker has been above 1.25 times the mean at every look for `balance.after` (five
minutes) and above `balance.above` (5 MB/s), and end below 1.12. A partition moves only if its target
ends well below where its source began, so one giant partition is not passed around. In the planner's
test, nine brokers with ten shards and 4,000 partitions start above 1.6 times the mean and are under
1.25 within five minutes of the first move, with no partition moved twice. These thresholds were
chosen by reasoning, not tuned against traffic whose hot spots move. [Scale](scale.md) later tried them on it.
[Spreading a lost broker's load](spreading-a-lost-brokers-load.md) added quicker remedies.

Consumer groups stay on the shards that the cluster was founded with. Moving them is not built.
