# A state machine for each shard

**Problem.** A shard's code lay in four folders, and shared one `Context` with the catalog's copy, the quotas and every waiting
request. So no shard could run apart from the rest ([why that mattered](threads-for-shards.md)), and nobody could tell what a shard depended on.

[The first design](a-broker-as-a-state-machine.md) feared that with several machines the simulator would test an imitation of the joins. It need not.
The joins are messages and a `Router`, which have no I/O, so the simulator runs them as they are. Only the scheduler is its own. It draws
which machine goes next, and holds some up between their decisions and their outboxes, as a thread that has lost its processor would be.

The options below were reasoned about. Only the chosen ones were built.

## What leaned on the one thread

| what | before | now |
|---|---|---|
| the catalog, for routing and assignments (I1) | read in place | A shard takes the node's latest view after its mailbox, so it never lags the view that a request was routed by. Its ledger still follows from its log alone. |
| a confirmed read (I4) | one read waited for several shards | Each shard confirms its own part. |
| the log's space (I11) | every replica's limit was set at once, after each write | credit, [below](#sharing-the-logs-space) |
| a superseded disk (I12) | all replicas were asked in each turn | The shard tells the node. Each replica always guarded its own votes, so the delay is as if the peer's message had come later. |
| the cluster version | one write, ahead of all others | Each machine writes it ahead of its own changes. |
| the order of writes | one flush a turn | A shard's seed, tombstone and replica are one machine, so each log still has one writer. The log's thread merges the flushes. |
| "nothing is unsealed" | changed before the acknowledgement | The status first waits for the node to read its mail. |

A broker has a machine for every shard of the cluster, also for those that it has no replica of. If the node had started and stopped them,
its writes to a log and a closing replica's could have crossed. A machine without a replica has no timer.

## Sharing the log's space

| option | verdict |
|---|---|
| Each shard takes a share of the room that the log last reported. | Unsafe. A shard that renews often takes a share of what is left, again and again, while a stalled one holds its old share. |
| an atomic counter | Exact and cheap, but it is memory that the machines share, and the simulator would never see it raced. |
| The node sets every limit after each write. | It wakes every shard for each write of any, and the limits still arrive late. |
| **credit** | Chosen. A shard asks when it has used a quarter, and every 50 ms. A lowered credit counts in full until the shard asks again. |

A quiet shard gets half a share. With whole ones, the quiet would hold all the room whenever it shrank. The price is that a node that
stalls for long also stops its shards, once their credit is spent. The room for a checkpoint is not part of the credit. As before, every
replica is told the same figure, which may now be 50 ms old.

## A fetch that spans shards

No shard sees the others' bytes, but `min_bytes` is for the whole fetch. To answer at the first record would break it, and to give each shard all of
it would be late. So each waits for a share, the first to answer ends the others' waits, and a round that falls short is followed by another.

The same message ends the wait of a fetch whose client has hung up. That replaced the weighing of abandoned fetches, and its three limits.

## Bundles went

A bundle was one request to the node for many clients' batches, which the node split again, and answered only when its last batch was.
Now each batch carries its own reply slot to its shard and back. A thread still posts one message to each shard in a turn, so nothing was lost but the copy
into one buffer, which [had shown no effect](the-produce-path.md). Put back for a trial, [it again showed none](where-an-acknowledgement-waits.md#what-made-no-difference).

## What the simulator found

- **A shard that left a broker kept its credit.** Its last request counted the grant before it, and it never asked again. After a few moves the
  others had 65 bytes between them. 2 of 100 seeds with `--reshaping --survivors` got stuck.
- **A share of the room was not always enough.** On full disks a replica lacked more than its share, and its credit fell to half again before its peer
  sent the entry once more. 3 of 120 seeds of one story never rejoined. It is now granted what it lacks (90d79a0).
- **A node never rested.** A deposed catalog leader that did not know it yet sent a heartbeat in every turn. That had been harmless. Now each
  heartbeat made a view, each view a status from every shard, and each status a turn.
- **Our own hold-ups made brokers limp,** and rightly: one turn in a hundred was up to 100 ms late, for ever. Long ones now end with the storm, like other faults.

Under a small load the tests of real processes never leave the first thread. So `tests/cluster_faults` and `tests/chaos` were also run once on a build that
moved a shard to a random one of four threads every 50 ms. All 179 passed.
