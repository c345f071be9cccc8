# Keeping the log short for a replica that must catch up

**Problem.** In [a long run](long-runs-that-failed.md) a restarted broker installed snapshot after snapshot for three and a half minutes. It got about 0.6 of what its logs grew by,
though its pace allows 1.2. And on a disk of 200 MB/s a restart took 23 to 25 s, with ack p99 at three times calm.

**Seeing it.** We suspected the leader's read limit, the follower's credit and the window on the bulk lane. On nine machines with free links none of them showed: nine restarts took 3 to 4 s each.
With each link capped at 169 MB/s, one took 22 s, and a trace of the leader showed why. Every entry came from memory, and none was rejected. But two shards had 13 and 16 MB on their way to the
same broker, down the same socket, and the link was at its cap.

**Cause.** Count a leader's link in copies of one shard: two followers, the bucket and the consumers make four. A stand-in leads two shards, so it sends six while the broker is away, and must send over eight to let it
catch up with both. A link that carries between seven and eight is enough for *one*. Shared evenly it is enough for neither, so the lead never goes back, and that is the only thing that would free the link.
At 7.2, each gets 0.6. We infer that this was the long run's case too: that broker caught up when the bucket's outage stopped two of the eight.

## Options

| option | what it costs the link | |
|---|---|---|
| keep the leader's log until the laggard has it | the same | It ends the snapshots, and a laggard that loses ground then fills the log. Reasoned. |
| hold producers back until the laggard gains | less | Acknowledgements would yield to recovery. Reasoned. |
| send it the newest entries at once, and leave a hole for the seal to close | one copy | The quickest. But a voter would lack committed entries by design, and that changes the proof of Raft. Reasoned. |
| fetch the missed entries from the other follower | none | It spares the leader only the backlog. The live entries alone do not fit. Reasoned. |
| **seal what it has missed, and send the checkpoint** | nothing: those bytes go to the bucket anyway | Built. |
| **let the shard that it is to lead go first** | 7.2 copies, and then five | Built. |

**A short log** (`shard/sealer/mod.rs`). While a follower is out of sync and lacks an eighth of `seal.size`, the leader cuts as soon as the last range is sealed, and uploads at four times the shard's rate. The log is then about a second long.
A snapshot never sets a follower back, so it need only gain that second. This begins while the follower is still away, so the leader keeps next to nothing in memory for it.

At first any follower counted that lacked an eighth of what its log's ranges really were. In a small log one burst in flight is that much, so healthy shards were cut early. Three tests of damage showed it.

The price is up to eight times the ranges, with their PUTs and their rows in the index. So a follower that has been silent for a minute no longer counts, and a range is at least four times its checkpoint.

**Before a stop** (`broker/stopping.rs`). A leader that stopped left up to two ranges for its stand-in to read back, while only two disks were left, and its next start had to scan as much of each shard.
It now says that it is leaving, waits up to 5 s for its logs to be short, and only then gives up its leads. That moves 2 to 3 s from the start to the stop, when the shards still have every replica. Our figures give both times.

**Giving way** (`raft/leader/inflights.rs`). While its pieces queue, a laggard's other shards get one small piece at a time. They lose nothing by waiting, since they will go on from a checkpoint.
That lasts a minute at most, so a replica that never catches up cannot starve the others.

## What a start reads

**A wrong guess:** that a short log would make a short scan. With under 100 MB live, a start still read 1.2 to 2 GB. There were two causes.

- The catalog leaves a few bytes in every segment, and those were moved only when the log ran short of segments. So every segment that the log had ever needed stayed in use. After a long outage, each later start would have read the whole disk.
  A segment that is all but empty is now cleared at once, which copies a thirty-second of the writes at most.
- A segment whose first block has no frame was searched to its end, in case that block was damaged. Those that were never written are now known by `SEEK_DATA`.

**Left as it is.** A start reads all that is live, so minutes with a full log. A segment map kept on disk would let the broker vote sooner. It would be in sync no sooner, since it must apply those entries too.

## What it came to

Nine brokers on machines of their own, at half of `peak`, with links capped at 169 MB/s. All are restarted in turn, within 200 s. These are single runs, as one of the seven generators saw them. The second had no giving way yet.

| | `053ae816` | a short log |
|---|---|---|
| from a stop until all are in sync | 3.8 to 21.7 s | 6.3 to 7.4 s |
| ack p99 | 3,396 ms | 149 ms |
| longest gap | 5,942 ms | 1,293 ms |

`scripts/spread chase` brings the loop about on one machine. Nine brokers carry a tenth of `peak`, and the stand-in's link has a quarter more than it sends while the broker is away.

| | in sync after | snapshots |
|---|---|---|
| `053ae816`, three runs | not in 54 s | 11, 14, 8 |
| a short log alone, one run | 2.3 s | 4 |
| and giving way, four runs | 1.9 to 2.5 s | 4 |

**A second wrong guess:** that giving way would be the cure, as the arithmetic above says. The short log was enough, even with less to spare. Once a laggard is only a second behind, we suppose, a lucky second will do.
Giving way stays, since it was quicker in every pair:

| the link has to spare | a short log alone | and giving way |
|---|---|---|
| 18% | 3.4, 2.5 s | 3.1, 1.5 s |
| 10% | 4.4, 3.3 s | 3.4, 2.7 s |

[The table of recoveries](recovery-that-does-not-feed-on-itself.md#what-it-came-to) has the restarts on a disk of limited bandwidth.
