# Reserving log space so that a full log can empty

A full log empties only through entries: a cut, and a brief that says "sealed". I11 keeps the last of the quota for
them. Reading the node once more for ways to stop a shard for good turned up five in which that room was taken or never
used. The simulator had met none, because its briefs are tiny and its brokers' logs are all of one size.

| what happened | shown by |
|---|---|
| Any brief went in below 95%, whatever its size. With the bucket down, creating topics filled the log until the brief that would have emptied it no longer fitted. | `alone/room.rs`: briefs of about 5.6% of the quota, and `LogFull` after all was archived |
| Above 95% a brief went in if it freed any range. Each new leader cuts a small one, so briefs that freed less than they took used up the rest. | the same, after five restarts |
| A group change went in below 92%, whatever its size. | the same, with one commit of 48 KB |
| A leader cut at a sixteenth of its own quota, but refused by the smallest. With one small follower, producers were refused until `seal.interval`, though the bucket was well. | the simulator, with one log 64 times smaller: 83 batches refused in 15 s |
| The catalog's leader took a checkpoint at a quarter of its own quota, and no command beyond 90% of the smallest. It then never reached that checkpoint, and nothing was sealed again. | the same: 2 of 4 seeds stuck |

The first three need a log that is small for its partitions. The last two need brokers whose quotas differ, the catalog's
by 3.6 times with the smaller under 18 MB.

## What was done

- **Every limit is of the smallest quota.** A host no longer keeps its own, so no code can use it by mistake.
- **Cuts and checkpoints also go by the learners that are to vote.** With logs of unequal size, 1 of 900 random seeds stuck: the
  catalog's next voter was never promoted, because its leader's log was larger than its quota and not yet due for a checkpoint.
- **A group change must fit below its limit**, and not merely begin there.
- **A brief goes in if it frees as much as it takes, or leaves room for one more.** Waiting costs nothing: the sealer goes by
  the catalog's recorded end, so a later brief frees all the ranges at once.
- **Group changes are refused, retriably, while a brief waits.** Otherwise a commit could enter the log ahead of its topic's brief (P7).

## Reasoned about, and not tried

- **A small entry that says only "sealed".** It would end the matter for briefs of any size. But it is a new kind of entry,
  and a brief that never fits would still leave the shard deaf to new topics.
- **Lowering the limits for records and groups by the brief's size.** That needs the size before the brief exists.

So a limit remains: a brief over 6% of the quota may not fit in a log that groups have filled to 92%.
