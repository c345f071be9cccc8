# Holding exactly-once applications after a disaster

**The problem.** A restore or a revival takes a group back to before its lost output, but a running consumer keeps its position. Its next transaction commits that position, and the input between is skipped.
Kafka Streams also trims up to the commit that it remembers. Version 6 marked members, refused unnamed commits for a while, and held trims by timers. Four holes remained, each with a failing test:
a consumer that uses `assign`, kafka-python's rejoin, the retry of a client that names no member, and a group whose commits were all lost.

Two more faults came from the guard on trims. A plain group held trims for as long as an old member lived. And every trim asked every shard, so one dead shard stopped them all.

## Who ends the hold

| option | verdict |
|---|---|
| More marks and timers | A stale application and a restarted one send the same bytes. Three rounds of this each left a corner. |
| The operator says that the applications were *restarted* | An application that starts during the hold has its first batch refused. One that does not seek back, as Spring does not, is then past that batch when the hold ends. |
| **The operator says that they are *stopped*** | Chosen. No process lives across the end of the hold. |

The members' marks stay, since they save most applications from a false word. The command names the disaster that its operator saw, so a late one ends no later hold.

A held commit gets UNKNOWN_MEMBER_ID, at which every tested client aborts. A retriable code would keep each transaction open until its timeout, and readers at `read_committed` waiting behind it.

## Which clusters are held

| option | verdict |
|---|---|
| Those whose broker has `producers.transactions` | Brokers can differ, and replicas must apply the catalog alike. |
| All | Safe and simplest. But a cluster without transactions would refuse trims after `weir resume`, which its runbook does not expect. |
| Those whose checkpoints show a transaction | The disaster may have taken every trace. |
| **Those whose archive shows that a transaction has committed an offset** | Chosen. The cluster's first such commit waits for that to be archived, once in its life. A copy of the bucket may lack it, so a restore from one always holds. |

That wait [lost input without any disaster](a-groups-first-commit.md#the-two-waits-that-were-left), so every restore now holds. So does every revival, since a commit [no longer waits for the catalog](a-groups-first-commit.md#the-inputs-shard-stands-in-for-the-catalog).

## Which shards a trim asks

A dead shard may hold an unsealed commit whose output it can lose, and then nobody else knows of that commit. So something outside the shard must learn of it beforehand.

| option | verdict |
|---|---|
| Ignore a silent shard, or ask its surviving replica | That replica may lag, so input could be trimmed whose output is lost. |
| The input's own shard logs its readers | That must travel with moves, and be rebuilt after revivals. |
| **The catalog lists the pairs of shard and topic** | Chosen. It costs one command for each pair, and the same command tells a restore to hold. |

A listing that is not archived can be lost in the catalog's revival, and version 6 made none. In both cases each shard counts as a reader of every topic until it has listed what its ledger holds.

**The cost.** A shard's first transactional commit in a topic needs the catalog's leader, or else the input's own shard. A listing is never taken back while its topic lasts.

## What it meets

| feature | what happens |
|---|---|
| a restore, a shard's revival | The hold is set by the same claim or command, so a leader that knows of the disaster knows of the hold. One that does not is treated as before the disaster, and its groups fall back later. |
| a second disaster | It begins a new hold. |
| the catalog's revival | The hold is in the archive or the survivor's copy. The listings are completed again. |
| a move, a split | Groups stay on their shard, so the listings stay true. |
| undeletion | A topic keeps its id, and its listing goes only after its purge. |
| a slow bucket | The end of a hold waits for one segment. |
| the upgrade | Version 6's holds on trims run out by themselves, and their topics are listed. A disaster from before the upgrade sets no hold, unless it is a restore that has not been resumed, or a revival that is not archived. |

## What the independent tester of disasters found

- A bucket of version 6 was restored, upgraded and then resumed. Neither version's guard applied, and a copier that used `assign` skipped a record. The upgrade now begins the hold in that case.
- A copier whose first commit is lost is held, but then has no offset, and `auto.offset.reset=latest` skips its input. [That has its own cure](a-groups-first-commit.md).

## A disaster at version 6, and then the upgrade

Without a hold, version 6's guards must last across `weir upgrade finish`. The members' marks and the holds on trims are in the ledger, and do. Three things did not, and each had a failing test.

| gap | cure |
|---|---|
| The retry of a commit that names no member was let through at version 7, although its member might not know yet that it was put out. So input could be skipped. | That refusal stays for members that are put out while their group holds trims, which only a disaster at version 6 causes. |
| A shard that could not log a revival in time logged the upgrade first, and then took the revival for one of version 7. It held no trims. | Its leader logs the disaster before that assignment. |
| A revival that was not archived reached every shard after the upgrade, with the same result. | The upgrade begins the hold. |

Version 6's four holes stay open for its own disasters. A copier that uses `assign`, and that ran through one, skips input at its next commit, before the upgrade or after it.
To hold at every upgrade that follows a disaster would close that for a copier that has been idle since. But version 6 does not note whether transactions were used, or whether the applications have been restarted.
So every cluster that was ever restored would refuse trims and stop its exactly-once applications at the upgrade. That was not built.
