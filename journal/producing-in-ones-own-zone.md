# Producing in one's own zone

**Problem.** In `production`, producers made over half of the bytes between zones. Two thirds of their requests go to a leader in another zone, uncompressed and with Kafka's headers.
Replication then sends the same records twice more, but compressed. With readers in three zones, those two crossings are the floor.

## Options

| option | what it saves | why not, or why |
|---|---|---|
| Java's `partitioner.rack.aware` | all, for records without keys | It is one client's, and cannot help keys. It is documented, and sent 99% of its bytes within its rack in one run. |
| Forwarding from one broker, an earlier trial | nothing | It compressed nothing, and its broker had no replica to read from. |
| The follower makes whole entries, and the leader proposes them as they are | the leader's inflating | The leader would no longer judge single batches for room, rows and fair shares. |
| **The follower sends blocks, and the leader queues their batches** | all | Built. Nothing behind the leader's queue has changed, and nor has Raft. |

`shard-machine/proxy/mod.rs` says how it works.

## What it came to

These ran in turn on a machine of 32 cores, with one generator, by `scripts/figures production-far production-in-zones`. A producer's round trip of 1 ms to another zone is added to its latency by arithmetic, and no byte of its is delayed.
The brokers' threads waited for 21 to 37 processors in `production`, so its latencies are those of a cluster that is short of them.

| scenario | producers write | ack p50, ms | ack p99, ms | brokers' cores | peers' bytes between zones, for each byte |
|---|---|---|---|---|---|
| `production`, a3d1acb5 | at the leaders | 28.2 | 92.9 | 17.1 | 0.79 |
| `production` | at the leaders | 27.8, 23.4, 22.8 | 102.0, 89.5, 82.6 | 15.6, 16.5, 16.8 | 0.80, 0.81, 0.80 |
| | in their own zones | 34.2, 30.0, 28.4 | 87.5, 74.9, 66.8 | 17.7, 18.6, 18.9 | 0.84, 0.85, 0.84 |
| `light` | at the leaders | 7.1 | 10.2 | 2.8 | 0.97 |
| | in their own zones | 8.0 | 11.3 | 3.1 | 1.30 |

In their own zones, no producer's byte crossed. At the leaders, the count of producers' sockets failed in those runs of `production`, since it was taken after they had closed.
Two thirds of the 1.39 that was measured earlier is 0.93, which makes 1.72 in all for a3d1acb5. A ninth of `production` on one shard counted 1.75 and 0.81.
So the bytes are **about 0.49 times** a3d1acb5's, against a target of 0.55.

The p99 was lower in each pair of `production`, but the p50 was 6 ms higher, and the brokers took 2.1 more cores. In `light` the p99 **missed** its target by 1.1 ms, and blocks are too small to compress well.

## Where the wait is

A write to a leader in another zone takes the client's round trip, a tick, a round trip and a sync. A write to a stand-in takes the same, with the stand-in's round trip in place of the client's, **and one more tick.**
It also wakes two more threads. So on an idle cluster it must be slower. Under load it gains from the other side, since all brokers' client threads share the requests that three hosts had.

Two cures were not built.

- **The follower could know by itself that an entry is committed,** once its own disk and the leader's have it. That would save a whole round trip. But it is a second rule for commits.
  It would have to heed superseded disks, changes of membership and revivals, as the leader's does. The follower would also have to take its results from its own ledger.
- **The leader could propose each block as it comes.** That spares the tick, for three times the entries.

## What went wrong

- **The model was safe, and the system was not.** The model shows that one connection's batches keep their order, and we took idempotence to follow from that. But a client has two connections when it leaves a stand-in.
  In 3 of the simulator's first 24 seeds, Java went on at another broker while the first still owed it answers. Its retry was then more than five batches back, and was called out of order.
  The ledger keeps the last five under each *leader*, and the leader had not changed. Three cures were weighed.

  | cure | verdict |
  |---|---|
  | A new term whenever a stand-in comes or goes | Every other client would notice. |
  | An entry that says when one came or went | A client moves whenever it next reads Metadata, and not at that entry. |
  | **Each row notes the broker that its last batch came by** | Built. It takes ten spare bits, and none for a client whose zone is unknown. |

- **We first reckoned the leader's clock from the follower's,** allowing a thousandth for drift, to tell whether a transaction's write was sent before an abort. The simulator's clocks run a fifth slow and stand still, so we dropped that before it ran.
  The follower now quotes the last time that the leader had told it.
- **The model could not show why a replaced stream's batches must be withdrawn.** Its leader had one queue. The real one has a line for each flow, and a connection can change lines once all its batches are answered.
- **The chaos run broke one claim of 66, twice:** every gap was excused. A client in a zone can go to a stand-in and back with no batch stored there, so its gaps are always excused twice, and the probe sent each only once.
  To call them out of order at once would make librdkafka write duplicates. So the rule stayed, and where clients are in a zone the probe now sends its gap three times.
  The next run, of 17 faults, held all 66.
- **A deposed leader passed transactions' batches around its successor's gate.** They were in its queue already, so they went in an ordinary block, and a late one could have joined the next transaction.
  A second reader found that in the code, and a unit test shows it. They are now refused.
- **Any client id with a field `zone=` changed its producer's rules,** though no broker had that rack. Now only a rack's name does.
- **A producer without idempotence can reorder with no error and no retry.** [Letting one broker at a time take its batches](bugs/two-brokers-took-one-producers-batches.md) did more harm than good.
- **We feared that clients would ignore a stand-in without a new epoch.** They ignore only a *hint* in the same epoch, and then read Metadata. So the epoch stays the true leader's.

## Leaving the follower's bytes out of its append

We first meant to carry each frame's origin through the queue, the packer and Raft. But an append can simply be searched for the bytes of the blocks that its receiver has sent.
That also finds the block's rows in the table, and cannot give a wrong entry, since the whole has a checksum.

## What it meets

| | what happens |
|---|---|
| a seal or compaction | An entry is what the leader would have made of the same batches. |
| a move | The leader holds or refuses the batch as its own. A row takes its broker along. |
| a restore or a revival | A stream belongs to one term of one log. A row that is rebuilt from sealed records has no broker, so its next batch counts as a change of leader. |
| undeletion | Blocks and look-ups carry the version of the catalog that named their topics. |
| a transaction | Its writes go to the leader's gate, with times that the leader has said. |
| a quota | The stand-in counts it. A block keeps its flow, so light users still go first at the leader. |
| a slow bucket | The leader holds batches for 3 s as before. Its answers to empty blocks show that it is alive. |
| an upgrade | Metadata names no stand-in before cluster version 7. |
| a silent stand-in | It is treated as [a silent leader](bugs/a-silent-machine.md), for clients whose zone is known. That needs a connection to another broker, which a producer has only where its zone has several. |
