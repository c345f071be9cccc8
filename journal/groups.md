# Consumer groups: what goes through the log

**Problem.** A shard's leader coordinates its groups, and leaders move at every restart. If members
live only in the leader's memory, each move stops every consumer of about 120 groups for a rebalance.

| option | verdict |
|---|---|
| Only offsets in the log | A rebalance of every group at every move. Reasoned, not built. |
| Every join, leave and generation in the log | An entry for each of 40 joins, to remember a rebalance that clients restart anyway when their connection breaks. Reasoned, not built. |
| **The roster, once, when the leader's assignment arrives** | Chosen. A sync is answered only after that entry applies, so whoever owns a partition is on the stored roster. |

A generation that was announced in a join but never saved can be announced again by the next
coordinator. Nobody was given an assignment in it, and commits are refused until there is one.

**Member ids are `client-term-serial`**, not random. The core has no randomness, a term has one
coordinator, and the order turned out to matter. A static member that restarts gets a new id at once.
If the coordinator dies before that roster is saved, the next one knows only the old id, and the plain
rule ("another id holds your instance: fenced") would end a healthy consumer. So only a *later* id
fences; otherwise the answer is "unknown member", and the client joins again.

**P7 is decided at apply.** Checking on arrival lets 70 and then 40 both pass while 70 is in flight.
Fencing *is* decided on arrival: the commit is then in the log before any later roster.

**A first join waits 300 ms for a lull, 3 s at most.** Kafka waits 3 s for each lull, which a lone
consumer pays at every start. The 300 ms is a judgement; no real deployment's wave was measured.

**Unlike Kafka**, a static member that comes back with other topics rebalances the group: with its old
assignment it would never read the new ones.

**Cost**, from a throwaway release-build loop on a busy machine, with 40 members and 120 offsets a group:

| groups on the shard | commit of 3 partitions, request to reply | clone at a cut | encode | new coordinator | weight |
|---|---|---|---|---|---|
| 120 | 0.5 µs | 9 µs | 1.4 ms, 0.4 MB | 1.9 ms | 2.9 MB |
| 1,200 | 0.7 µs | 160 µs | 17 ms, 4.2 MB | 23 ms | 29 MB |

The cut encodes on the shard's thread, on every replica, so those 17 ms held up acknowledgements. A
roster now keeps its encoding and a cut only copies it, into a buffer sized by the last checkpoint. On
a like shard with a 10.6 MB checkpoint (busy machine, median of 15) that took the encoding from 17 ms
to 7-9 ms. The price is a second copy of each roster, which the weight does not count. Sharing profiles
with the roster did little for a new coordinator (40 ms to 38); no longer building a reply for members
that wait for none brought it to 21-26 ms. Encoding on another thread would remove the rest of the
pause, but makes a range's checkpoint something to wait for; it was not built. (It has been since, and the second copy is gone.)

The second row is close to the 32 MiB at which a
shard takes no new groups. Groups are never dropped by age, even ones with no offsets: an operator deletes them.
([That has since changed.](expiring-groups.md))
