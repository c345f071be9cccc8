# Moving a partition between shards

## The problem

Ten shards on nine brokers put twice the load on one, and no choice of leaders cures that. The index
was already keyed by partition, so history need not move. What must move is the next offset and the
producers, with no moment at which two shards own the partition.

## Seal first, or open first

The target could open at once while the source still holds unsealed records. The pause would be a few
commits. But reads would span two leaders, the target's seals would wait for the source's, and losing
the source would leave a gap *below* records that exist. Sealing first costs a longer pause, and makes
the hand-over one catalog command that is accepted only at the sealed end. A restore or a revival
skips on from the sealed end, so neither needs to know how far a move had come. We seal first. The
other way was not built.

That puts the bucket on one partition's acknowledgement path, against I3, so the freeze is hedged:

- It begins only once the move is archived, and a cut just before it has been sealed. That proves the
  bucket works, and keeps the frozen range small.
- After 2 s the source thaws through its own log, needing neither bucket nor catalog, and tries again
  10 s later. A bucket that can never seal within 2 s therefore finishes no move.
- Only between *sealed* and *handed over*, one catalog commit, can a lost catalog hold the partition.

Worst acknowledgement of an idempotent librdkafka producer during a move, five moves each, beside
60 MB/s of other traffic, on a machine with a load average of 46 on 32 cores:

| bucket | the whole move | worst ack in it | worst ack just before |
|---|---|---|---|
| local | 0.8 to 2.0 s | 255 to 494 ms | 37 to 155 ms |
| p50 50 ms, p99 300 ms | 0.9 to 2.7 s | 249 to 1,027 ms | 9 to 235 ms |

A refused batch's reply is held for up to 700 ms, so that it can name the new leader and a client with
three retries does not spend them on one pause. Replies leave in order, so that also delays what the
same connection sent to other partitions.

## Two traps, found on paper

*Final* (frozen, and all sealed) was first going to be read from the shard's list of unsealed
ranges. A replica that starts from a checkpoint has a shorter list at the same entry, so it would judge
a `Thaw` differently (I1). It is now a field of the ledger, set by a brief.

A frozen source may go on serving reads, but one whose departure is final may not: the target may already have later
records, and "nothing more" would be wrong (I4). Either end also refuses a read unless its ledger and
its catalog agree on how many times the partition has moved.

## The leader epoch

It was the shard's term, and the target's may be lower. Java clients ignore a leader whose epoch has
gone back. The pair (moves, term) would be exact, but does not fit in 31 bits beside a million terms for
each incarnation. So each partition has a shift, set at the hand-over to put its epoch 1,024 above the
source's. The gap is for a broker whose catalog is stale and which goes on showing the source's rising
term. One that missed a hand-over yet heard of 1,024 later elections would stall clients; no record
would be at risk.

## What the tests found

The simulator found nothing in the move itself: 3,000 seeds of `--reshaping`, with 17,861 moves and 1,520
restores and revivals. To see that it could, three bugs were planted, each for 200 seeds: no shift of the
epoch failed 100, producers left behind 88, and a source that still answers reads once it is final only 1.

Eight stock clients followed their partitions round the shards at the first try. KafkaJS lost records
every time, with no gap in what its consumer read. The cause is in its producer: a retry passes over
each broker that has answered part of that send, so a partition whose leader moved to one of those is
never sent, and the send still succeeds. Any change of leader can do that, on Kafka too
(tulios/kafkajs#1798 is about the same map of answers). Only forwarding produces between brokers would
hide it. Its test now sends records one at a time. Users of KafkaJS should send to one partition in a
call, or set `balance.partitions = false` to make it rarer.

A partition with more than 8,192 producers does not move: they would have to pass through the catalog.
