# Readers that come to a follower which has not kept their records

**Problem.** In two runs of `fleet`, [a zone's readers fell 6 s behind](reading-from-followers.md#figures) just as a limping verdict ended. The guess was the follower's read-back from its log.

It was reproduced without any verdict. Nine machines carried a fifth of `fleet`, and one broker, whose disk was capped at 80 MiB/s, was restarted. Its zone's readers went to the leaders
without trouble. When they were sent back, some 17 s later, they fell 6.3 s behind.

**Cause.** A reader that the leader sends on is a few milliseconds behind. Only a checkpoint says which offsets later batches got, so for those few records the follower read the whole open range: up to 256 MiB.
It read only for the partitions that had been asked for by then, and rested for as long as it had read. Whoever came a moment later waited three times the length of a read.
And nothing sent a reader away meanwhile, since the follower's only deadline was for its leader's answer.

Every reader meets this after a restart, a change of leader or a minute's absence. No earlier run showed it, because their readers arrived while the open range was empty.

| option | |
|---|---|
| only a deadline, after which the reader goes to the leader | Every return would cost the deadline, 10 s across zones and a read of the whole range. |
| the leader tells the follower to get ready, and sends the reader later | It needs a new message, and so a cluster version. |
| never read the log for a follower's reader; the leader serves all that is not in memory | Simplest. But a consumer that runs every few minutes would read up to a minute of each run across zones. |
| **serve it from the recent entries, and keep a deadline for the rest** | built |

The first three were only reasoned. A follower already kept its last entries with their outcomes, in case it was elected: an eighth of a range. A job now unpacks from them the partitions
and offsets that are wanted. It has a queue of its own, so it never waits behind the disk.

Two more things belong to the same class:

- A leader kept no recent entries, and the readers of its own zone come back to it as soon as it follows. It now keeps them, but only if it has had such a reader. So a cluster without `client.rack` pays nothing.
- A reader that does need the log waits 500 ms at most. The follower has a true high watermark by then, so it names the leader without an error, and it goes on reading for when the reader returns.
  That answer is tested on the wire, but not with stock clients. They get the same one from leaders.

| the restart above, one run each | before | after |
|---|---|---|
| the latest record, end to end | 6,267 ms | 450 ms |
| end-to-end p99 of the worst second | 5,964 ms | 210 ms |
| end-to-end p99 of the run | 154 ms | 74 ms |
| bytes across zones | 4.3% | 4.0% |

A story in the simulator makes followers' reads of the log hang, and brings readers to them. Each of the three parts was taken out in turn, and each time all four seeds failed.

**The generator had a flaw too.** A leader knows by its connection a reader that has come back empty-handed. `weir bench` came back on a new one, so it would be passed to and fro for as long as
a follower refused. It now keeps the connection. Both runs above had that generator.
