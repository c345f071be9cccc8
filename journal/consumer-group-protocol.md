# KIP-848's consumer groups

**Problem.** `group.protocol=consumer` becomes Java's default in Kafka 5.0, and Weir refused it. In that protocol the broker assigns partitions and matches
patterns. Both can take a tenth of a second, and Weir's coordinator runs on the thread that acknowledges records.

## What goes through the log

| option | verdict |
|---|---|
| All members at once, as for a classic group | Members move one at a time here, so a rebalance of *n* would log *n* copies of the group. Reasoned. |
| Kafka's records: each member's subscription, target and current assignment | One join rewrites many targets in one step, and raises every member's epoch. Reasoned. |
| **One member for each step, and no targets** | Chosen. |

A target is not stored because both assignors leave alone a group that has its targets. A new coordinator works them out again from what the members
own, and gets the same. That needs its catalog to be as new as the last one's, or it would take away the partitions that it has yet to hear of. So the
log has the topics' version, and a coordinator that is behind assigns nothing.

Kafka changes its memory first, and rolls back if the write fails. Weir's log may refuse one entry and take the next. Then a grant could be stored without
the release that it built on. So memory follows the log: a member has one change under way at most, a partition is reserved when its grant is proposed, and it is free
only when its release is applied.

**An epoch changes with its member's assignment**, and at no other time. A join in a group of 4,096 then logs only the members that lose a partition.
It also changes when a member is asked to revoke, where Kafka's does not. Otherwise a deposed coordinator would take that member for up to date, and
send it the partitions that it has just given up. A commit that crosses such a change counts for what the member still owns. franz-go's documents warn
against this protocol before Kafka 4.3, for want of that rule.

## Where the assignor runs

| option | verdict |
|---|---|
| On the shard's thread | The largest groups take 40 to 150 ms. |
| There, in bounded steps | Every loop becomes a state machine, over members that change meanwhile. Reasoned. |
| **As a job** | Chosen. The members are in a persistent map, so the job's copy costs nothing. |

A result may be out of date when it arrives. That is safe, since a target gives nobody a partition: only a grant does, and it checks what is free.
A shard runs one job at a time and then rests as long, and owners take turns.

`uniform` settles counts first and partitions afterwards, so what a member gains comes in runs. Sets of partitions are kept as runs, and 200,000 partitions
in 20 topics take 20. It always takes from whoever has most. Evening out one topic at a time is simpler, but takes partitions from members that must then be refilled (reasoned).
Tangled subscriptions could keep it busy for minutes, so it gives up after 20 million looks. Such a group is assigned in full but unevenly, and a new coordinator would go on evening it out.

## Where a pattern is matched

The coordinator stores a pattern with its matches, and never runs it. Each heartbeat says which topics and ACLs its broker knows. If those have changed, the coordinator
hands the pattern back, and the request comes again with new matches. So the connection keeps no state, and the ACLs that count are those of the member's own user.

The `regex` crate is linear in the pattern *times* the text, and the text can be 2.5 MB of names. A limit on time would end honest consumers on a busy machine.
A DFA of bounded size is refused or not whatever the load, and then takes one step for each byte. Its price is that `.*a.{30}`, which Kafka takes, is refused.

Our first version matched once for each member. All members ask again when a topic is created, and users take turns at one thread. So a thousand members could each have waited
behind another user's costliest pattern. Matches are now remembered until the topics change.

## Topics that are created again

Assignments are by topic id, but commits are by name. A member is given nothing while it has something to revoke, so it drops its position in the old topic before it
hears of the new. Its [fence](../crates/core/group/src/topic_id_fence.rs) moves with that grant, and commits from earlier epochs are then stale. Java does send the old position
under the new topic's name as it revokes, and is refused.

## What went wrong

- Seven of the first 300 seeds were "stuck" before a member owned everything. They were clusters that had not been upgraded, and were right to refuse.
- A member id and an instance id shared one set of locks, so a client that chose them alike could have had two changes under way. Found by reading.
- A member that was asked for a second revocation as it confirmed the first kept the first one's deadline. No chaos test let that much time pass. Found in review.
- The limit on the automaton did not bound the parser, which takes 7 ms to fold the case of one class over all of Unicode. A pattern of a thousand took 7 s. Found in review.

## Left out

Kafka can change a running group's protocol, by translating for its classic members. That is a third state machine, for an operation done once. Here the group must be empty.

## How it was checked

The stock clients' tests that are not about Weir's own promises also pass against Apache Kafka. 4,600 seeds of the simulator passed, about a third of them with such a group.
With the check for free partitions taken out, 13 of 60 seeds failed, and so did the random test in `consumer_chaos.rs`.
