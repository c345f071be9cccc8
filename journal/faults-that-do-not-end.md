# Simulating faults that do not end

The simulator's faults lasted five seconds at most, and it asked for progress only once they were over. A cluster that merely waited a fault out passed.

Now one plan in five ends with a broker that falls ill for good (`sim/scenarios/lasting.rs`): dead, unplugged, cut off in one direction or both or from one peer,
paused, stuttering, or with a disk that is stalled or full. While it stays so, every partition must take a write, serve it and seal it, every group must be
served, the catalog must take a command, the logs must drain, and no term may rise for 5 s. Without the last, progress between endless elections would
pass. `weir-sim run --lasting` ends every seed so.

## What the first 300 seeds found

| seeds | illness | what happened |
|---|---|---|
| 14 | cut off from one peer | A broker that could not reach the catalog's leader still had its shards' majorities, so it went on leading. It recorded no seal, and knew no new topic. |
| 1 | stalled disk | A leader of an idle shard has no write pending, so it did not hand over. But its copy of the catalog stood still. |
| 3 | paused | The simulator's fault: its clients asked the paused broker for metadata for ever. |

The first two have one cure. A broker has lost touch with the catalog if for 3 s it has known no leader, has lacked a version that a peer announced, or has had no answer
to a proposal. It then hands its shards to a voter that is in touch. If the catalog is down for all, nobody is, and nothing moves. Relaying the catalog's
log through a third broker would keep the leaders where they are, but is a second way to replicate; that was only reasoned about.

One more, in 200 seeds with small logs: a catalog's leader that runs for 10 ms in every 200 is never silent for a timeout, and stays. Each seal then takes 200 ms,
and producers were slowed to that rate. The test had demanded that the log empty under load. It now has the clients hold off, and demands that it empty then, with the broker still stuttering. Handing over after repeated oversleeping would cure it,
but on a machine that is merely busy every broker would. Since then [its peers replace it](limping-brokers.md), and the clients no longer hold off.

## A log that was once not in sync

On real processes, one of nine brokers stuttered in that way, then all were killed in turn and started without their marks, and some log lacked a replica for 90 s.
No logs were kept. The simulator now tells that story (`Act::RebootInTurn`), and 80 seeds of nine brokers have not shown it. It remains unexplained.

## What "ready" means

`/readyz` looked only at the catalog, so a rolling restart could stop the next broker while this one's replicas were empty. Now each log that counts on the broker must have it
in sync. Asking that of the *whole* cluster, as `weir status --wait` does, would make every broker unready for one shard's trouble. Staying ready once ready would let a
broker be stopped while another is far behind. So a broker that lags for 5 s is unready again, and a log that has had no leader for 10 s is ignored: it is down whatever is stopped next.
