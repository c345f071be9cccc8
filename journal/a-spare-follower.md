# A spare follower

**Problem.** At a twentieth of `peak`, a follower's shard thread took 0.17 cores, of which 0.03 are what an idle one takes. Nearly all the rest is a message, a wake-up, a write and an answer for each tick.
Yet a commit needs only one of the two followers.

**The design.** A busy leader sends each entry at once to its quicker follower, and to the other in runs of up to 10 ms or 128 KiB. If they are equally quick, it goes by their ids, so that a broker's shards share their messages.
A commit that takes 1 ms longer than usual releases the run. So do a heartbeat, a leadership transfer, a follower with readers, and any entry that is not paced. Nothing in the protocol changes.

These are single runs on a quiet machine, with the files in memory. Each cell has the cores, and then the ack p99 in ms.

| | a twentieth, at 1.5 ms | `peak`, at 1.5 ms | `peak`, at 2 ms | half of `peak` on three brokers, at 2 ms |
|---|---|---|---|---|
| no spare | 4.13, 8.54 | 12.31, 12.4 | 11.01, 12.3 | 6.06, 9.5 |
| none for 300 ms after any late commit | 4.60, 8.64 | 12.11, 11.7 | 10.78, 11.7 | |
| always a spare | 3.77, 8.47 | 11.52, 11.1 | 10.58, 11.5 | 6.10, 9.8 |

**The first rule was wrong.** It gave up the spare after any late commit, to protect the p99. But most commits are late because the leader's own thread is, and no follower can help with that.
Now the spare is given up for 300 ms only if it made the late commit, in spite of its late start. That is what a jittery disk or link at one of the other two looks like.

On three brokers it gains nothing, since every follower is awake anyway for the shard that it leads.

**What it costs.** The third copy of a record is up to 10 ms late. When a leader dies, only one follower can win, and the other may have its turn first, which takes 10 ms.
A hiccup of under about 1.5 ms at the leader's disk or the needed follower is no longer hidden.

With the busiest broker killed at a tenth of `peak`, on a shared machine, the longest gaps were 161 and 141 ms, against 149 and 175 before.
