# Bounding what a consumer group's request can cost

**Problem.** A user who could read one group could take the cluster down. A member id was checked only by its ending, so a member could have one of 4 MB, lead, and have it copied into every
answer: 501 joins took a broker from 36 MB to 3.5 GB. One LeaveGroup of 65,000 members held the node for a second. A protocol type of 40 KB broke everybody's list of groups.

Going through every request found more of the same kind.

| what | cure |
|---|---|
| Serials are easy to guess, so anybody could use up the id that another group had offered to a newcomer | An offer is kept as a hash of the id and its group. |
| Each leaver was looked for among all members | Static members have an index. A list is as long as a group may be, 4,096. |
| One commit, deletion or fetch could name 65,000 partitions, and a list of groups was built in one step | The wire asks in parts of 4,096 partitions, or 1,024 groups. |
| A megabyte of subscription could name half a million empty topics, each of them read | A topic weighs 24 bytes at least. |
| One request could describe every large group | After 4 MiB, the remaining groups get a retriable error. |
| A static member's return, of 100 bytes, saves the whole roster, up to 4 MiB, at every round trip | Turns, below. |

**Bounds are not enough.** A join is allowed to walk its group, and a thousand connections can each send one in the same turn of the node.

| option | verdict |
|---|---|
| Make every step incremental | Counters for weight, protocols, expiry and held joins, each a new way to be wrong. A roster would still be logged whole. Reasoned. |
| Run coordinators on another thread | It needs the ledger's groups in step with the log, and the log would still be flooded. Reasoned. |
| **Charge each request for what it touches, and let the costly ones wait their turn** | Chosen. |

The node has no clock within a turn, so a cost is an estimate: 0.8 µs for each member or offset, about four times the work, and 32 ns for each byte of roster logged. Up to 4 ms of cost is spent at once.
Those who wait are served in rotation by the group's owner, so a flood delays another user's join by one request. Heartbeats and small commits never wait.

Single steps, from a throwaway loop in an optimised build, on a machine with three times as much work as cores:

| step | took |
|---|---|
| a join in a group of 4,096; with 16 protocols each, of 2,400 | 0.2 ms; 0.5 ms (medians) |
| describing it | 0.9 ms |
| all its members leave at once | 2 to 4 ms |
| a commit of 4,096 partitions, with its encoding and apply | 0.9 ms |
| reading 200,000 offsets in one step | 13 ms, so that is now done in parts too |

## What turns did not cover

We had tested each attack from one connection, and most of them read their answers. A review tried hundreds of connections, in an optimised debug build on a busy machine.

| attack | before | after | cure |
|---|---|---|---|
| 300 connections ask for an assignment or a description of 3 MB, and never read | the broker grew by 1,036 MB | within the test's 250 MB | A user's large answers about groups share 64 MiB until they are sent. |
| 400 connections commit 4,096 offsets each, all beyond the end | ack p99 213 ms, worst 711 | 16 ms, worst 31 | A user has 128 KiB of commits under way. The check of ends comes before the coordinator's turns, so they had not counted it. |
| A static member returns again and again to a group of 3 MB | 10 rosters in a second | 3 at most | A roster that outweighs what was sent for it waits for its owner's turn, at 4 MB a second. |

An answer that has no room is dropped for a retriable error. One that waited would hold its memory meanwhile, and a join cannot wait *before* it is asked, since it is rightly held for minutes.

For rosters we first meant to log only what had changed. But a change needs a base that the log is sure to have, and an attacker can have each roster refused, or keep one in flight, so that the
next goes whole (reasoned). Waiting needs no base, and it also helps honest groups: static members that restart together now share a roster. An ordinary rebalance never waits, since every member sends its part.

## The longest steps

Two steps were known to be long: the first commit after a cut copied its group, and a new coordinator loaded all groups at once. Timing every step at the largest sizes found more.

| step | cure |
|---|---|
| a cut, and the first commit after it | Groups and offsets are in persistent maps (`immutable-chunkmap`), which copy only the nodes on the way. We began with `imbl` (8bf3b1bd), whose licence Weir does not allow. |
| a new coordinator | It loads a group at its first request, or when the queue has time to spare. A large one that steps down is dropped by a job. |
| deleting a topic, which walked every group on every replica | Once groups weigh 256 KiB, an entry tells the replicas to keep such offsets. The leader then proposes their deletion, 4,096 at a time. |
| the search for expired offsets, which took a group at a time | It can stop within a group. |
| saving a classic group | Its metadata is no longer encoded again at apply, since checkpoints are now encoded by a job. Its members may offer 8,192 protocols together, not 65,536. |
| encoding it | Metadata of over 128 KiB is encoded by a job, and the changes behind it wait. |
| the end of 4,096 consumers' sessions | They are put out 512 at a time. |

Encoding surprised us. 12,288 protocols with *empty* metadata took 11 ms, and 8,192 with two bytes each about 1 ms. Probably the comparison of an empty buffer
is slow on this processor, and prost makes it once for each level of nesting. We did not confirm that, and moved the encoding off the thread.

`cargo run --release -p weir-group --example longest_steps` times each call that a shard's thread makes. Here are the longest, in ms, on a virtual machine of 8 cores, with
053ae816 running beside the new code. Each figure is the median of five runs, and we did that twice.

| step | before | after |
|---|---|---|
| a cut, with 29,000 groups | 2.1, 2.1 | 0.00, 0.00 |
| the first commit after a cut, with 200,000 offsets | 8.3, 9.7 | 0.02, 0.01 |
| the search for expired offsets, in that group | 10, 11 | 0.2, 0.1 |
| deleting that group | 9.3, 9.6 | 3.7, 3.0 |
| a commit of 4,000 new offsets to it | 1.1, 1.1 | 2.2, 1.7 |
| deleting the topics of 260 groups of 4,000 offsets | 167, 169 | 1.5, 1.8 |
| a new coordinator of 800 classic groups of 40 | 18, 22 | 2.4, 2.2 |
| a rebalance of 4,096 classic members | 8.3, 7.6 | 4.6, 4.7 |
| a rebalance of 2,300 with 16 protocols each | 12, 12 | refused |
| a rebalance of 512 with 16 protocols each | 3.1, 3.8 | 1.6, 1.6 |
| a rebalance of 4,096 consumers over 200,000 partitions | | 0.8, 1.1 |
| a new coordinator of that group | | 5.1, 6.4 |
| a consumer with 10,000 names of 249 bytes | | 1.8, 1.7 |
| the assignor's job, on another thread, for 700 consumers over 200,000 partitions | | 119, 143 |

The worst single step of the new code took 8.5 ms. Steps that take 0.2 ms in most runs also took 6 ms in some, so the machine is part of that.
**The longest that remain** are those that touch every member of one group of 4,096: about 5 ms, once for each rebalance or change of coordinator.
Until `weir upgrade finish`, deleting a topic still takes its one long step.

With the three attacks on consumer groups running at once, on that machine, the others' ack p99 was 35, 22 and 49 ms, against 46, 19 and 22 ms alone. There was no election.
Three brokers and the load shared its 8 cores, so that shows little more than that nothing broke.
