# Overload caused elections

**How it showed.** Three brokers shared one core of a busy machine, and were offered 180 MB/s of `peak`, of which they can carry about 70.
In 20 s their replicas asked for pre-votes 17 times, a leader stepped down for a lost quorum, and a shard and the catalog had elections. Clients were refused 36,000 times for want of a leader.

**Cause.** A shard's thread had a turn only every 100 to 300 ms. A heartbeat waits for a turn to be made, another to be sent and two more to be read, so a live leader was silent for longer than the 300 to 450 ms of an election timeout.
A replica excused its own lateness, but only for one heartbeat, and never twice running.

| option | |
|---|---|
| A longer timeout | Not built. Every failover from a frozen leader would take longer. |
| Heartbeats from a thread of their own | Not built. It would vouch for a shard's thread that has hung, and it waits for the same processor. |
| A timeout that follows the gaps between the leader's messages | Not built. A leader that stutters alone would earn patience, and it is the one that should be replaced. |
| A timeout that follows the replica's own lateness | Chosen. |

**Fix.** A replica that is over 25 ms late for two turns in a row adds sixteen times the smaller excess to its timeouts, and 2 s at most (`raft/election/starvation.rs`). That wears off within 16 s.
One pause earns nothing, and a closed socket is acted on as fast as before. A starved replica still votes as early as any other, so one healthy follower is enough for a quick election.
If the starved one has the longer log, the other's request for a pre-vote now makes it campaign at once.

| the same load, one run each, every record checked | before | after |
|---|---|---|
| requests for pre-votes | 17 | 0 |
| refusals for want of a leader | 36,000 | 0 |
| acknowledged, MB/s | 65 | 80 |
| longest gap, s | 16 | 10 |

All of that is the longer timeout's gain, since no pre-vote was asked for. The second change was seen by itself when a zone froze: the longer log asked for its pre-votes 8 ms after it had refused the shorter one.
Its own timer could have run for up to 150 ms more, or for 2 s more if it was starved. That bound is computed, and was not measured.

`scripts/figures overload`, which offers 300 MB/s, elected 4 leaders before and none after. It carried 69 and 116 MB/s, but the later build had other changes too.

No read depends on when a leader notices that it has lost its quorum. There are no leases: each read waits for a majority's answer. A starved leader that is cut off only refuses its clients up to 2 s later.

**A wrong guess.** The long gaps were taken for the elections' doing. They are mostly the queue: 300 producers with 2 MB each have 600 MB waiting, which takes 7.5 s at 80 MB/s.

**Cost.** If a leader freezes while both of its followers are starved, they replace it up to 2 s later.

**Tests.** `a_starved_follower_waits_longer_for_its_leader_but_not_for_good` and its neighbours. `scripts/figures overload` runs the load.

**At cluster version 7.** Three brokers on one core carried 99, 102 and 78 MB/s without this, and 105, 111 and 128 with it. Neither build elected anybody there. [On nine brokers](../short-of-processors.md) only the old build had storms.
