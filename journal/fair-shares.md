# Fair shares: light users first, and a window for the heavy

**Problem.** [Admission control](admission-control.md) held back connections with over 256 KiB unanswered. It missed a flood over many connections, and did nothing about the log's room.
`weir bench neighbours` showed it: beside a flood of tiny records, a light producer's ack p99 went from 2.6 ms to 579, on a busy machine.

The target is a light producer's p99 within 1.5 times its own, or 5 ms more, while the heavy user keeps 90% of its rate. [The rules](#the-rules-that-were-kept) are below.

## Options

Only the last was built.

- *A line for every user at the shard.* The shard would look a user up for each batch, and could not tell whom the window and the log's room should hold back.
- *A gate in the Kafka layer alone.* It cannot see one shard's room, and its loop includes two hops between threads.
- **One line for all light users, and one for each heavy user.** The broker ranks users ten times a second, and each batch carries one byte that names its line.

## Measured

A quiet machine of 32 cores, three brokers and one shard, with files in memory. These are single runs of 3 to 5 s. *Off* is the same build with every batch light, and so without the old admission control too.
Alone, the light producer's p99 was 1.8 to 2.8 ms to its acknowledgement, and 2.0 to 3.2 ms to its consumer.

| heavy user | light's ack p99, off | on | end to end, on | heavy, MB/s alone | beside | target |
|---|---|---|---|---|---|---|
| backfill | 27 ms | 11.3, 9.2 | 15.1, 13.1 | 681 | 740, 941 | missed |
| the same, with 1 ms of slack in place of 2 | | 7.3 | 10.1 | | 816 | met for the ack only |
| twice the bucket's rate | 1,730 ms | 7.3 | 10.4 | 51.7 | 48.8 | missed by 0.5 ms, and by 3.2 end to end |
| tiny records | 229 ms | 65, 18 | 71, 28 | 62.6 | 61.5, 66.2 | missed |
| the same, with 1 ms of slack | | 17 | 26 | | 57.7 | missed |
| 200 replays | | 3.2 | 4.6 | 1,973 | 1,974 | met |
| a fan-out to 500 groups | | 2.5 | 3.9 | 2,003 | 1,986 | met |

With fairness off, the tiny flood got 84 MB/s beside the light producer. So the window may cost it more than the run alone shows.

`peak` on nine brokers took 14.31, 14.02 and 13.10 cores with it on, and 14.22, 13.77 and 12.60 in the neighbouring runs with it off. That is 2% more on average, on a host that drifted by more.
Its p99 was 14.9, 12.2 and 9.9 ms, against 15.2, 10.9 and 9.8. With a light producer beside it, so that it gave way, `peak` had 10.0 ms against 9.3, and the light one 4.4 against 4.9.

After those runs the slack became 1.25 ms, and only small entries count as probes. That was measured only once, for 2 s on a busy machine, where the light producer alone had 2.2 ms and 2.7 end to end.
Beside the backfill it had 8.8 and 15.1 ms, and beside tiny records 10.0 and 14.5. The heavy users kept 104% and 96%. So **both still miss the target.** The parts were not measured one by one.

## What went wrong

- **The least time to commit was first a mean,** so that noise would not pass for a queue. A flood slows even an entry that goes alone, which widened the window, which slowed it more. It reached 90 ms, and the window its limit.
  It now falls at once, and rises by an eighth in a second.
- **Full entries of a flood that gave way to nobody counted as probes.** In the runs above that left the least time at 4 ms and more when the light producer came. That may be the cause of the 65 ms.
- **The whole window went at once after each probe,** and queued 7 ms at a modelled link. Entries that give way now keep to the shard's pace.
  With four entries in a window the model's queue swung to 5.3 ms. With three it stays under 5, and a link with a round trip of 3 ms is over 90% used.
- **Heavy users always left 3% of the log,** even with nobody to leave it to. Six tests that fill a log found that.
- **One connection could open 100,000 accounts,** by naming a new client id in each request. A review found that.
- Nothing could be tuned on a busy machine, where the shard's thread waited for a processor half of the time.

## What is left

- **Tiny records fill the shard's thread.** A light batch waits for the turn in progress, for its commit, and for the turn that applies it. Each takes as long as applying what is in flight.
  A shorter window costs the flood its rate. Ending a turn after the entry that holds a light batch is the next thing to try.
- **A flood gives way only to light producers of its own broker.** One that leads elsewhere still finds up to 4 MiB ahead of it at a shared follower.
- **The bounds on memory and on slow requests keep their own tables,** since they go by address where nobody logs in. A client that could choose its key would escape them.

## The rules that were kept

The window, and giving way, [were later deleted](a-fixed-bound-on-commits.md).

A heavy user's batches *give way* if their broker has had a light producer within the last minute. Writing and reading are judged apart, and a batch counts for 400 bytes more than its size.

| what is short | rule | where |
|---|---|---|
| a client thread | All connections that give way share one turn of 300 µs between two looks at the sockets. So do heavy readers. | `kafka/connection/heavy_turns.rs` |
| the next entry | The light line goes first. Heavy lines take turns, and get equal shares. | `shard/fair_queue.rs` |
| the shard's thread, the links and the disks | Flows that give way share a *window* of bytes in flight. It is as large as keeps a commit within 0.7 to 2 ms of one that goes alone, or within 4 ms for the first 3 s of a queue. | `shard/window/mod.rs` |
| the log's room, and so the bucket's rate | Light and heavy are slowed apart. Everybody stops when the log is 88% full. Flows that give way stop at 85% while light users are writing, and else at 87.5%. | `shard/proposal_queue.rs`, `shard/room.rs` |
| the log's room, against groups | Once the log is 70% full, a shard's commits and other changes to groups are slowed, down to 1% of the log's quota in each second. | `shard/room.rs` |
| the proposal queue's memory | Its last eighth is for the light. | `shard/proposal_queue.rs` |
