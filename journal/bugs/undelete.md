# Deletions that can be undone

**Problem.** A repeated deletion has the same bytes as a new one. Six entries of this journal add guesses at which is which, from [the first](a-deletion-that-its-client-repeated.md) to
[the last](a-client-that-stood-still-as-it-closed.md), and a proxy that loses an answer still beats them all. No guess helps an operator who typed the wrong name.

**Decision.** A deletion can be undone for a day. The guesses stay, since a repeat that is refused needs nobody to notice it.

## Topics

| option | verdict |
|---|---|
| Rename it to a reserved name | Every path that lists or matches names would have to hide it, and a leader whose catalog lags would still take records for it. |
| Seal it, and then take it out of its shards | It needs a second protocol like a move's, which waits for the bucket. It forgets producers, so a retry across the deletion is stored twice. |
| Leave it in its shards, closed to clients | **Chosen.** Sealing, holes and restores treat it as they treat an idle topic. Nothing is copied. |

Only the third was built. It costs a deleted topic's rows in the catalog, the assignments and the checkpoints, so deleted topics have limits of their own.

**A topic can now change its name,** which two rules had assumed that it could not.

- A broker whose catalog lags knows the topic by its old name, and would put in it the records of that name's heir. So the ledger knows the version of the last undeletion, and a leader whose catalog is older refuses clients.
- A member's fence lets through every topic with a lower id. The usual repair deletes the accidental heir and brings the old topic back, which would then get the heir's position. So an undeletion uses up a topic id, and the fence goes by that.

**What failed.** At first the catalog's leader purged the excess, and creations waited if it fell behind. That let deleted topics hold up a live one, so now the deletion itself purges the excess.
Nor are fixed limits enough: under them, a test's log of 1 MiB took no more topics after 3,500 had been created and deleted. So the limits shrink with `log.capacity`.

## Groups

Each deletion is kept by itself. Merging them by the higher offset looked simpler, and is wrong: a group at 1,000 is deleted to start over, reaches 300, and is deleted again by a repeat. It would come back at 1,000, and skip 700 records.

Offsets in a deleted topic could have stayed in their groups. They would then count against the owner's share, and keep an empty group listed. So they are set aside too,
and the entry that brings the topic back restores them in one step. Anything slower would let a consumer be told that it has no offset.

That step holds up its shard. These are medians of five runs of `crates/core/group/examples/longest_steps.rs` on a busy machine, near a shard's limits:

| step | one offset at a time | in bulk, as now |
|---|---|---|
| A group of 200,000 offsets is brought back. | 63 ms | 17 ms |
| A topic is brought back to 260 groups of 4,000 offsets. | 215 ms | 63 ms |
| A topic is brought back to 29,000 groups of 20 offsets. | 87 ms | 80 ms |

## What the simulator misses

Four bugs were planted. The simulator caught a purge at half the window, in 7 of 8 seeds. It missed the three that need a leader whose catalog and log disagree about a deletion or an undeletion.
So `crates/core/node/tests/alone/stale_catalog.rs` stages those, and fails for each.

## A shortened retention is not undone

A change of `retention.ms` that the network holds back can undo a later one, and retention then removes records. No broker can prevent that: the request is a valid one, on an open connection,
and Kafka's protocol gives it no version or time.

A broker could keep such records for a day. To give them back it would have to lower a log start, which clients, the ledger, the cold reader and a restore from a copy all take to rise only.
Delaying the shorter retention by a day instead would break the common way to empty a topic, which is to shorten its retention for a few minutes. Neither was built.

## The rules in full

The brokers' setting [`undelete.window`](../../docs/settings.md#undelete) changes the day. It is measured by the time on which most brokers' clocks agree, so one wrong clock purges nothing.
A single broker has no other clock to ask. It purges by the time only while its bucket answers, since S3 refuses a clock that is 15 minutes off.
The time for which most brokers were stopped counts only after they have run for an hour. If most clocks have ever stepped back, purges are late by that step.

### While a topic is deleted

A consumer that heard "no offset" would skip its backlog once the topic was back. So a group that has members is still told its offset, if it asks for the topic by name.
If the group has no members, as when its consumers use `assign`, they are told to ask again.
The code is UNSTABLE_OFFSET_COMMIT (88) for clients that wait for stable offsets, and COORDINATOR_LOAD_IN_PROGRESS (14) for the others.
Most clients hold up the other partitions of the same request too. The wait ends when the topic is brought back or purged, or a new one takes its name.
So if a consumer uses `assign` on a topic that you have deleted on purpose, take the topic off its list, or purge it.

### What comes back

**A topic** comes back with every acknowledged record at its offset, its settings and its groups' offsets.
It comes back only once every shard has logged its deletion. Under its own name it keeps its id. Under another name it gets a new id, so that clients of the old name do not follow it there.
Its records are sealed into the bucket like any others, so a deleted topic outlives restarts, revivals and a restore as well as a live one does.
Its retention and compaction go on while it is deleted.

It needs a name that no other topic has had since, or that has never had a record. The other topic's consumers have positions above this one's records, and would skip them.
So bring it back with `--as` and a new name. To take such a name all the same, stop every consumer that has used it, and give `--consumers-stopped`.

Running consumers carry on from their positions. If the cluster was restored, or its catalog revived, while the topic was deleted, each member is put out of its group or given its partitions anew.

A member that loses its partitions goes on from the group's offsets, or **from the log start where the group has none.** So a consumer at `latest` can be sent the whole history of a partition in which it has never committed.
Weir cannot know where it was, and any later offset could skip records.

A consumer with `group.protocol=consumer` gives up a deleted topic's partitions, and is given them anew when the topic is back.
Its commits there are taken until it has given them up, as in any rebalance. So it reads nothing again if it commits on revocation, as automatic commits do.

A classic member that was given the topic's partitions while it was deleted is put out once too, because its client may have given up on them.

Where topics are created on first use, a producer may have taken the name at once. Either bring the old topic back under another name, or stop the producers and the consumers,
delete the new topic, and bring both back with `--id` and `--consumers-stopped`, each under the name that you want.

Idempotent producers carry on from whatever sequence number they have reached, and a retry of an earlier batch is still stored only once.

**A group** gets back the offsets that one DeleteGroups or OffsetDelete took. DeleteGroups also takes its offsets in deleted topics, which then return only with the group.
Where it has committed since, it keeps the higher of the two.
Consumers that are running keep their positions, so restart them if they should go on from there.
An OffsetDelete of more than 4,096 partitions counts as several deletions.

**These do not come back:**

- Records that DeleteRecords, `weir topic trim`, retention or compaction removed.
- A group that `groups.retention` removed.
- Anything that was deleted before cluster version 5.

### Who may

| command | needs |
|---|---|
| `list --deleted` | Describe on the topic or group. Others are left out of the list. |
| `topic undelete` | Delete on the old name, and Create on the name that it gets |
| `topic undelete --as` | Read on the old name too, since the new name's ACLs then decide who reads it |
| `group undelete` | Delete and Read on the group |
| `purge` | Delete on the topic or group |

Rights that are granted after a deletion do not reach what was deleted. So once a user's ACLs change, or those of `User:*`, that user can no longer list, bring back or purge anything that was deleted before.
A super user always can. Only a super user can for what was deleted before a restore or a revival of the catalog, or before the last 4,096 changes of users and ACLs, and for groups that were deleted at cluster version 5.

A topic that is back can be read by whoever has rights to its name. If that name has passed to another team, use `--as`.

### Purging

A purge takes effect as soon as the topic's shards have logged its deletion, and cannot be undone. The topic's bytes then [leave the bucket](../../docs/history.md#when-the-bytes-go) as expired records do: after `backup.window`, or twice that if it shares objects with other topics.

Deleted topics and groups count toward no limit of the live ones. They have limits of their own, and beyond those they are purged early.
The user who has most loses the oldest, so one user's deletions do not push out another's few.

| | is kept up to |
|---|---|
| topics | 10,000 topics and 200,000 partitions, besides the last one deleted. If any broker's `log.capacity` is under 256 MiB, it is less in proportion. |
| deleted groups and offsets | 80,000 deletions in each shard, in the room that its live groups leave |

A group's offsets in a deleted topic stay for as long as the topic does, and count against the room of the group's owner. To free that room, purge the topic.

### For other tools

Kafka's protocol has no such request. `weir` sends a DeleteTopics that names no topic, with JSON in its tagged field 120.
The answer has the same field, with `error_code`, `error_message`, and the lists `topics` and `groups`.

| JSON | goes to |
|---|---|
| `"list_topics"` | any broker |
| `{"undelete_topic": {"id": 7, "name": "scans"}}`, with `"consumers_stopped": true` if they are | any broker |
| `{"purge_topic": {"id": 7}}` | any broker |
| `"list_groups"` | every broker. Together their `listed_shards` must cover `shard_count`. |
| `{"undelete_group": {"id": 7, "name": "billing"}}` | the group's coordinator |
| `{"purge_group": {"id": 7, "name": "billing"}}` | the group's coordinator |
