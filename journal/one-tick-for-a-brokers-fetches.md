# One tick for a broker's fetches

**Problem.** Nine shards took more cores than three, with the same three leaders. A fetch spans three shards of its broker, and each of them is asked, confirms its leader and answers by itself.

All runs are from a quiet virtual machine of 32 EPYC processors, with files in memory. They measure 7 or 8 s after a short warm-up, and every record was checked. The variants were switches in one build, and ran in turn.
A cell has the ack p99 and the end-to-end p99 in ms, and then the brokers' cores.

## What reading costs

These are at 256271fc. The host was busier in the first round.

| | first round | second | of that, the consumers' threads | the shards' | thousands of fetches a second |
|---|---|---|---|---|---|
| `production` | 22.9, 31.6, 17.0 | 17.9, 24.9, 16.7 | 3.9 | 6.8 | 29 |
| without readers | 11.4, none, 9.0 | 11.2, none, 8.4 | 0.1 | 3.2 | 0 |
| followers confirm nothing, which breaks P6 | 19.8, 28.5, 16.9 | 17.9, 25.0, 16.9 | 4.3 | 6.5 | 35 |
| a pace of 6 ms, and consumers' threads nap for 2 ms | 20.3, 29.0, 16.5 | 17.8, 25.7, 16.9 | 3.7 | 6.9 | 27 |
| a pace of 8 ms, on four ticks | 25.4, 36.6, 16.5 | 16.9, 25.6, 16.6 | 3.5 | 6.9 | 23 |
| a pace of 6 ms, on one tick | 18.4, 27.5, 16.2 | 16.8, 24.9, 16.2 | 3.4 | 6.6 | 26 |
| **a pace of 8 ms, on one tick** | 17.5, 28.2, 15.3 | 14.5, 23.3, 14.8 | 2.8 | 6.0 | 23 |
| `peak` | 10.9, 17.4, 14.4 | 10.7, 17.1, 14.3 | 1.7 | 5.6 | 15 |
| without readers | 9.5, none, 9.6 | 9.6, none, 9.7 | 0.1 | 4.1 | 0 |

Without readers, `peak`'s producers' threads took 4.3 cores in place of 5.4, for the same requests. So on this machine any work makes the rest dearer, probably because its processors share cores.

**We expected the confirmations to matter most.** They do not: with none at all on followers, fetches only came sooner, and the cores were the same. So no confirmation that several shards share was built, and nothing new is sent.

**Fewer fetches gain little by themselves.** The same 23,000 a second took 16.6 cores on four ticks, and 14.8 on one. The consumers' threads slept 15,000 times a second in the first case, and 7,000 in the second.
A tick costs each of three shards a timer, a round to its leader and an answer, and the consumers' thread a wake-up for each answer, whether it has five fetches or twenty.

## What was built

- **A broker uses only as many ticks of a pace as its fetches fill,** at about 20 for each, and fewer if they are very wide. So hundreds of consumers are spread as before.
- **A follower asks its leader once for each tick,** two round trips before it. It had asked at most 2 ms after a fetch came, and so two or three times.
- **The crowd is the most that lately waited together.** It was the number that waited as a fetch came. But when all leave on one tick, the first to come back finds nobody, and gets no pace.
  In a trial of `peak` without this, fetches rose from 15,000 a second to 19,000, and nothing was gained.
- **Every waiting fetch's width counts,** and not only that of the one that comes. `production` has 21 fetches of 63 partitions on each broker, which had a pace of 4 or 6 ms by turns.

| it meets | what happens |
|---|---|
| a reader that is behind, or at its limit | It is not paced, as before. |
| another user's crowd | Each user has its own pace, as before. The ticks in use go by the whole broker's load. |
| a crowd that leaves | Its pace lasts for up to 64 ms more. |
| a seal, a move, a restore, a transaction or an upgrade | Only the moment of a look changes. It still follows a confirmation that began after the fetch came (I4). |

## The second trial

This build had 50 fetches on a tick, and [switches](patches/switches-for-fetches-and-client-threads.patch).

| | first round | second | |
|---|---|---|---|
| `production`, on one tick | 16.2, 25.1, 15.3 | 15.4, 24.5, 15.1 | |
| and a follower waits up to 5 ms to ask, and consumers' threads nap for 2 ms | 14.0, 23.0, 14.5 | 14.0, 23.3, 14.7 | The first is in, without a limit. |
| and a partition is quiet after 24 fetches, and busy if a quarter of them have news | 15.7, 24.6, 15.2 | 14.8, 23.6, 14.6 | It is out: `wide` took 8.9 cores with it, in one run. |
| and a pace of 12 ms | 14.2, 27.3, 14.2 | | It is out, for its end-to-end time. |
| `peak`, on four ticks | 10.8, 17.1, 14.5 | | |
| on one tick | 11.6, 19.7, 14.0 | 10.3, 18.8, 11.6 | The second run had [two producers' threads](fewer-producers-threads.md). |
| `wide`, on four ticks | 12.5, 20.2, 8.5 | 12.2, 20.4, 8.4 | |
| on one tick | 12.4, 21.6, 8.1 | 12.2, 21.1, 7.7 | It is out, for its end-to-end time. |

The wait and the naps were not timed apart. Naps alone had gained nothing in the first trial, and they would slow every reader that has no pace, so only the wait was taken.

**One tick has a price.** The last of its fetches waits for the others' answers to be written. `production` gets that back from its quicker acknowledgements. `peak` has 40 fetches on each leader, whose confirmations are free, and its end-to-end p99 rose by 1.7 ms.
So a tick takes about 20 fetches, and `peak` has two ticks.

With every change here, and the others of that day, single runs gave 10.4, 17.5, 11.6 for `peak` and 15.0, 24.2, 14.8 for `production`.
`peak-gigabyte` fell behind in both of its runs, with ack p99s of 1.4 and 4 s. No older build ran beside it, so we do not know whether any of these changes caused that.

## What stands in the way

Readers still cost `production` 6 of its 14.6 cores. About 2.7 are the consumers' threads, whose profile is flat. The kernel has a third of them, and copies and encryption a tenth. No function of Weir's has 3%.
That rest is work for each partition of each fetch, about 1.4 million times a second, and much of it waits for memory that a shard's thread has written. Most of the other 3 cores are on the followers' shard threads, which inflate each entry and keep a tail only if they have readers.
Only fewer looks would cut the first, and the row with 12 ms shows their price.

A follower's idle client threads also wake about 330 times a second, mostly to watch for pauses. That is about 0.2 of `peak`'s cores. It was left, since the dating of late requests rests on it.

## A session that forgets a partition

Java's consumer leaves out of a fetch each partition whose records it has yet to hand out, and its session then forgets that partition and later adds it. Either reset all the session's [subscriptions](standing-subscriptions.md),
because the shards knew a quiet partition by its place in a sorted list. It takes six fetches to subscribe again, so such a consumer named all its partitions nearly always.

The shards now know a partition by a tag, and the session keeps the place of each tag. A change still costs one pass over the session on the consumers' thread, but nothing at the shards.
We also thought of moving the last position into a forgotten one's place. That needs no pass, but it scatters a topic's partitions over the response, and changes whose turn is next when a response is full.

The generator forgets no partition that it reads at the tail, so none of its figures shows this. `a_partition_that_is_forgotten_and_added_again_leaves_the_others_with_their_shards` counts the partitions that are named.
