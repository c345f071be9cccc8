# The first design: a broker as one state machine on one thread

These decisions gave the broker its shape. **All were reasoned about, and none was measured against its
alternative:** only the chosen way was built.

## The whole broker is one state machine

**Problem.** The bugs that lose records lie between the parts: a brief that arrives during an election, a
seal that crosses a move. A simulator finds them only if it runs the code that joins the parts.

A thread or a task for each shard would use more cores. But then the joins are channels and a scheduler,
which the simulator would have to imitate, and it would test the imitation. So one `Node`, with no I/O, holds the
catalog's copy and every shard's replica, and the simulator runs that very type.

**The price** is that one core bounds a broker, and that a slow step delays every shard on it. Whatever costs by the
request or waits for a device is therefore elsewhere: sockets, validation, the disk and the bucket.

## Only the leader keeps records in memory

If followers kept the tail too, a new leader could serve and upload at once. That takes three times the
memory, all the time, for a rare moment.

So a follower keeps only its ledger, and a new leader's first entry cuts the range. A range is then wholly in the
leader's memory or wholly on its disk, and no read has to stitch the two. The log holds batches without offsets, duplicates among them, so reading a range back
applies its entries again from the checkpoint before it. That same path drains a backlog after the bucket was down.

**The price** is that after a failover, a consumer that is slightly behind waits for a whole range to be read back.

## Every read is confirmed

A deposed leader must not say "there is nothing more" (I4).

| option | verdict |
|---|---|
| a lease | Rejected: it trusts clocks, and a process can pause between the check and the answer. |
| confirm only the answers that are empty | Saves a wait for readers that are behind. But it is two paths, and a full answer carries a high watermark too. |
| **confirm every read, riding on the next entry** | Chosen. A quorum that commits an entry has confirmed its leader, so a busy shard sends nothing extra. |

**The price** is that every read waits for a commit, or for a round of heartbeats on an idle shard, and that a leader without its quorum serves no history.

## A cluster is founded on one broker

An empty disk cannot tell a new log from one that it has forgotten (P9), so something must say "this is new", once.

| option | verdict |
|---|---|
| format every disk | A step on each machine, which is dangerous if a script repeats it on a wiped one. It does nothing for shards that are added or revived later. |
| begin a log when all its members are empty | A broker with a stale catalog could ask the wrong members, find them empty, and begin a second log. |
| **found on one broker, and grant seeds** | Chosen. |

`weir found` writes a catalog with one voter, which grows by ordinary changes of membership. A shard's first voters
each claim its seed from the catalog, which grants it once. Any other empty replica is mute.

**The price** is that every catalog passes through one voter and two, where [the model](model-checking.md) later found bugs.

## The catalog reaches a shard as one brief

Copies of the catalog lag, each by its own amount, so a shard may learn its facts only through its own log (I1). With an entry for each
kind of fact, a leader would have to work out which ones the log lacks, and in what order. A `Brief` is all of them:
partitions, starts, holes, moves and the sealed end. It has a version, an older one is ignored, and a missed one does not matter.

**The price** is that each seal writes the shard's whole list of partitions to its log.

## `postcard`, not `prost`

Protobuf's tagged fields let a format grow a field at a time, and `prost` was the first plan. It needs a second set of
types, with conversions both ways. `postcard` derives on the state's own types, which is far less code. A format byte comes first.

**The price** is that no field can be added quietly. Any change needs a new format number, and code to read the old one.

## A catalog command is applied at most once

A broker forwards a command to the catalog's leader, and must send it again if it hears nothing. A late copy of
`CreateTopic` could then bring back a deleted topic.

So a command is offered to one term only, whose leader drops repeats from its memory. It is offered to another only when
the sender has applied an entry of a later term without meeting it, which proves that it never will. The replicated state needs no table of senders.

**The price** is that a sender which skips ahead by a checkpoint cannot know, and must say that the fate is unknown.
