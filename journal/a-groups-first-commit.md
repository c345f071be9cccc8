# A group's first commit

**The problem.** A disaster takes a group back to its shard's last seal. If that had no offset for some partition, the group was told "no offset".
An exactly-once application at `auto.offset.reset=latest` then skipped the input whose output was lost. Fallbacks could not help, since they are in the log that is lost.

## What outlasts the log

The archive of a cluster that took the commit must differ from that of one which did not. Otherwise a restore cannot tell this group from a new one that wants the end.
So every cure makes the first commit wait for the bucket. Only the last option was built.

| option | verdict |
|---|---|
| Give the log start to every group without an offset in a topic that transactions read | Nothing waits, but plain groups and new ones would replay history for ever after. |
| Store a start in the shard, and wait for a seal | A seal takes four more of the bucket's answers than the archive alone. A stored start also outlives a first transaction that aborts, where Kafka has no offset. |
| The catalog lists each pair of group and topic for good | A running application never waits. But after any restore it would replay each partition in which it had never committed, and a deleted group's name would keep its start. |
| **The catalog lists group and partitions until a seal holds the commit** | Chosen. It names just the partitions at risk, has no effect without a disaster or a long wait, and empties itself. |

A *first* commit is one for which the group has no offset, or has only one that may be unsealed. A plain commit just before the transaction must not hide it, so replicas note which groups have had a plain first offset since the last seal.

**The start is the log start,** as for fallbacks. A commit names the end of what was read, and a consumer may have sought anywhere. So an application that began at the end of a long topic reads that topic's history.
Output that another shard has kept is written again, as whenever a group's shard loses commits.

**Forgetting.** A late command to forget could remove a listing on which a newer commit rests. So a leader admits commits only by listings that it has made itself, and never opens one again that it has closed.

**Bounds.** A shard's listings weigh 512 KiB at most, and each user has a share. A commit that finds no room is told to retry, and asks for a seal.

## A slow bucket, and one that is down

I guessed that the wait would be one PUT. A segment takes a PUT and a look, one with seals takes a look more, and a command may first wait for the segment before.

| at a steady 2 s, with one broker | the wait of a first commit |
|---|---|
| an idle archive, 2 runs | 4.1 s |
| a seal every 300 ms, 4 commits | 9.2 to 10.3 s |

As first built, the wait had no end. So over such a bucket a first transaction of Kafka Streams could reach its 10 s timeout. The listing stays open for 30 s, so the next attempt passes at once.
But the application first asks where its group is, and at `latest` the cure itself would make it skip. So a listing that is not archived within 5 s stores the starts at once.

We thought that to let commits through in an outage would keep the loss for just the case in which a restore loses most.

## The endless wait lost input without any disaster

The independent tester of these cures ran Kafka Streams with `exactly_once_v2` at `latest`, on three partitions that had 300 old records. The bucket was then down for 20 s, while 180 new ones began to arrive.
Streams skipped 36 of them, and read 112 old ones. Its first commit had named one partition, so only that one had a start. After the timeout it reset the other two to their ends.

| option | verdict |
|---|---|
| Give starts in every partition of the group's topics | Nothing is skipped, but a short outage makes the application read all history, and it still stands still meanwhile. |
| Keep the transaction open while Weir makes it wait | It breaks the promise that a transaction ends at its timeout, and the client gives up after a minute. |
| Decide the transaction, and hold its markers and its answer until the listing is archived | It would cure both losses, but the application stands still in an outage. It spans two shards. Not built. |
| **Wait for 4 s at most** | Chosen. What is left needs a disaster before the bucket is back, and its workaround is the one for a copy. |

## The two waits that were left

**The cluster's very first commit** still waited for the bucket without end, so that a restore could know whether to hold transactions.
If the bucket is down from before that commit until the disaster, the archive is that of a cluster without transactions. So either something waits, or every restore holds, or a stale application skips input.

| option | verdict |
|---|---|
| Archive the fact when the first transactional id begins, without waiting | It narrows the window. An application that starts during the outage still meets it. |
| Make that first InitProducerId wait | No position is lost there. But no transactional producer could start in the outage, even one that reads nothing. |
| Wait for 4 s, and hold only where the archive has a trace | An application at `earliest`, which is safe today, could skip input after a restore. |
| End a hold that has no trace by itself | A stale application can come back at any time. |
| **Every restore holds** | Chosen and built. The wait and its stored version are gone. A cluster without transactions needs the flag before its first trim to an offset, as it already did after a restore from a copy. |

The catalog's revival can now lose the very first listing too, so it always has the shards list their topics again.

**A shard's first commit in a topic** waits for the catalog, so that trims know to ask that shard. The shard cannot tell a dead catalog from one that it is cut off from, and a trim cannot tell a dead shard from one that is cut off.
If the shard takes the commit while the catalog goes on trimming without it, a disaster loses the output of input that is gone. So one of the two must stop, unless both can reach a third party.

| option | verdict |
|---|---|
| Take the commit, and let every trim wait for every shard | A dead shard stops all trims again. |
| Take the commit, and let a trim ignore a silent shard that is not listed | It is rarer, but it destroys input, also that of applications at `earliest`. |
| List the topic when a group joins, or asks for its offsets | Plain groups do the same, so their dead shard would stop trims. An application that starts during the outage still waits. |
| The input's own shard logs the reader until the catalog has it | This is the full cure, since both the reader and the trim need that shard anyway. It needs two notes, a field of the ledger and a condition on moves. Not built. |
| **Keep the wait, and give starts in all that the group reads** | Built. Starts were given only where the commit had offsets, which is how Streams skipped 36 records. It now reads history instead, which is still a known issue. |

The starts are given when a commit is put off again after 5 s, whatever the reason. The timer of each listing is gone. A group's members do not tell Weir what they `assign`, so their other topics get none.

**A restore that finds no trace** of a first commit does not fall to either rule. The hold stops the stale application, but the restarted one has no offset, exactly like a new one that wants the end.

## What it meets

| feature | what happens |
|---|---|
| a restore, a shard's revival | A listing's term is below the new log's first. The group's offsets are not served until it has its starts. |
| a second disaster | The listing stays until the starts are sealed. |
| a restore from a copy | The copy may lack the listing, as it may lack anything recent. That is a known issue. |
| the catalog's revival | It can lose an overdue listing. The leader proposes the open ones again. |
| an election | The new leader lists again what it needs, and has the older listings forgotten after a seal. |
| a deleted topic | Its starts are set aside like other offsets. |
| a deleted group | If a disaster comes before its listing is forgotten, its name gets the starts. A commit that races with the deletion of its own offset is not listed. |
| the upgrade | Version 6 lists nothing. The upgrade is sealed at once. |
