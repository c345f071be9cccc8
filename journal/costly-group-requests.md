# What a group's request may cost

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
