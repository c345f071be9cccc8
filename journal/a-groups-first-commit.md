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

**Bounds.** A shard's listings weigh 512 KiB at most, and each user has a share. A commit that finds no room asks for a seal, and waits for that no longer than for the bucket.

## A slow bucket, and one that is down

I guessed that the wait would be one PUT. A segment takes a PUT and a look, one with seals takes a look more, and a command may first wait for the segment before.

| at a steady 2 s, with one broker | the wait of a first commit |
|---|---|
| an idle archive, 2 runs | 4.1 s |
| a seal every 300 ms, 4 commits | 9.2 to 10.3 s |

As first built, the wait had no end. So over such a bucket a first transaction of Kafka Streams could reach its 10 s timeout. The listing stays open for 30 s, so the next attempt passes at once.
But the application first asks where its group is, and at `latest` the cure itself would make it skip. So a listing that is not archived within 5 s stores the starts at once.

A wide commit goes to its shard in parts of 4,096 partitions, and each part used to begin its wait only once the one before had passed. At a steady 2 s, 13,000 partitions took 16.4 s, which is beyond Streams' timeout. The parts now wait together, and took 4.1 s.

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
| The input's own shard logs the reader until the catalog has it | This is the full cure, since both the reader and the trim need that shard anyway. It needs two notes, a field of the ledger and a condition on moves. It was [built later](#the-inputs-shard-stands-in-for-the-catalog). |
| Keep the wait, and give starts in all that the group reads | Built first, and since deleted. Starts had been given only where the commit had offsets, which is how Streams skipped 36 records. It then read history instead. |

Those starts were given when a commit had been put off for 5 s. A group's members do not tell Weir what they `assign`, so their other topics got none, and could still be skipped.

## The input's shard stands in for the catalog

If a listing has not come within 1 s, the group's leader asks the shard of each partition in the commit to log it. That shard proposes the same listing, and forgets the reader once it sees that.
Until then it fails every trim to an offset in the topic, and hands over none of the topic's partitions. A trim already began by asking that shard for the partition's end, so the answer has one more flag, and no new question was needed.
The trim reads the catalog's list only afterwards. So it meets the note or the listing. The notes are exchanged within the 4 s that a first commit waits anyway.

The starts after 5 s are deleted. Their other cause was a listing that found no room, and that commit now goes through after 4 s like the rest. A commit also no longer waits until its shard has completed its list after the upgrade.

| simpler idea | verdict |
|---|---|
| Write the listing to the bucket | It is a third party too. But trims would have to read it, and a commit would still wait if both are down. |
| Let the input's shard note every reader, and drop the catalog's list | Notes would have to travel with moves, and be made again after each revival. |
| Carry the note along with a move | A move needs the catalog, which then takes the listing at once. To wait for that is one line. |
| Ask the input's shard at once | Every first commit would cost two entries on each of its inputs' shards, and fail their trims for a moment. |

| what can go wrong | what prevents it |
|---|---|
| The input's shard is revived, and its note is lost. | Every revival makes all shards list their topics again, and trims ask each until it has. A group's leader counts no note from before. |
| The catalog is revived, and loses a listing for which the note was forgotten. | The same. A note also names the reader's incarnation of the catalog, so an older copy's listing does not end it. |
| A later leader of the group's shard has an old catalog, and goes by an old note. | A shard completes its list only once its log has the disaster, and a leader whose catalog is behind its log takes no such commit. |
| One shard has both the group and the input, and is lost with the cluster's very first commit. | Every revival holds transactions, as every restore does. |

**The cost** is in the first and last rows. A cluster without transactions needs `weir resume --exactly-once-apps-stopped` before its first trim to an offset after a revival. And a shard that is dead during another's revival stops all such trims until it is back or revived.
To keep the old rule, the cluster's first transactional producer would have had to wait for the catalog.

**What still waits** is a commit whose input's shard is down. That is so with the catalog too, since an offset is checked against its partition's end. The application must have read from that shard just before it failed.
Its transaction can then time out, like one whose output's shard is down. At `latest` a group without offsets then starts at the end, as on Kafka. With the catalog down as well, it used to get starts, and read history.

**A gap that this showed.** A group's own listing closes once its offset is in the ledger. If the catalog was down until then, it never got the listing, and the commit had no trace until the next seal, a minute later by default. Such a commit now asks for a seal.

## A disaster that leaves no trace

The input's shard does not cure this. A restore loses that shard's note with everything else that the bucket lacks. A revival can lose it too, since one shard may have both the group and its input.

No cure is possible. Take two clusters whose bucket is down. In one, an application at `latest` makes its first commit. In the other, it has yet to be started. After the disaster the two are the same byte for byte, and the application sends both the same request.
The first must get the log start, and the second must get no offset. So a broker can only choose which case to get wrong, or refuse the commit during the outage, which [skips input without any disaster](#the-endless-wait-lost-input-without-any-disaster).
The same holds for a shard that is lost while the catalog is down. Only the operator knows which case it is, and says so by starting the application with `earliest`.

A commit that the hold refuses could give its group starts. That would help only an application that has run through the disaster, and would send a new one into history. It was not built.

## What it meets

| feature | what happens |
|---|---|
| a restore, a shard's revival | A listing's term is below the new log's first. The group's offsets are not served until it has its starts. |
| a second disaster | The listing stays until the starts are sealed. |
| a restore from a copy | The copy may lack the listing, as it may lack anything recent. That is a known issue. |
| the catalog's revival | It can lose an overdue listing. The leader proposes the open ones again. |
| a catalog that is down | The commit goes through after 4 s and asks for a seal, which is recorded once the catalog is back. |
| an election | The new leader lists again what it needs, and has the older listings forgotten after a seal. |
| a deleted topic | Its starts are set aside like other offsets. |
| a deleted group | Its listings are closed, and [give no start](bugs/a-deleted-group-that-a-listing-brought-back.md) where a later deletion is kept. A commit that races with the deletion of its own offset is not listed. |
| the upgrade | Version 6 lists nothing. The upgrade is sealed at once. |
