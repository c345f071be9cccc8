# Keeping I/O libraries out of the core's crates

The node was meant to take events and return effects. But its crate linked tokio, hyper, reqwest and the S3 client, 168 crates in all,
and only a lint kept it from using them. It also shared four things with other threads, behind locks: an upload's pace, the window of
uploads, an upload's progress, and a checkpoint that was encoded by whoever asked first. None of them showed in an event, and each
stood in the way of running shards on several threads.

The node now links 67 crates, the catalog 43 (it was 152), and the index 32 (it was 148). A test fails if a core crate links a runtime,
a socket library or a crate outside the core. Nothing here was timed. The options were reasoned about, unless a number is given.

## Where the bucket's code went

| option | |
|---|---|
| a Cargo feature that turns I/O on | Features are unified over a build, so the broker's core would link everything still. |
| keep the async code in the core, behind the `Bucket` trait | It also needs timers, so tokio stays. |
| write sweeps, lookups and the archive as state machines | They are loops of requests, which read best as `async` functions. The simulator runs them as they are. |
| **split each crate** | Chosen. What an object holds stays in the core. Whatever asks the bucket for one is in `storage/`. |

The price is that the index's tables and the archive's segments are now public types. Before, only an upload could make a `Seal`, and the
compiler saw to it. The bucket's errors stay in the core, since events carry them.

## Uploads

The pace is now a value in the job, and a later cut sends a second job that hurries the first. The window belongs to whoever runs the jobs.

An upload that fails must go on with the objects that have not landed. The runner could remember those, but it does not know when a leader
is deposed, or when another's upload has sealed the range. It would need one more job to be told, and would leak if that were forgotten.
So the progress comes back with the error, and goes out again with the next job.

One thing changed: a second run has no pace. By then the first had used its time up, or waited ten seconds.
The simulator's fingerprints were the same before and after, in 32 of 32 runs of five kinds.

## Checkpoints

A cut copies the ledger, and a job encodes the copy. The two used to share a lazy cell. If a range was sealed before the job had run, the
node encoded the ledger itself, or blocked until the job had: tens of milliseconds with half a million producers.

| option | |
|---|---|
| the shard keeps its copy, and encodes it if the bytes are late | The stall stays. An upload begins at the cut, so it would always encode a second time. The node would also free the copy. |
| **the job owns the copy, and whoever needs the bytes waits** | Chosen. The upload waited for them before, too. |

What is new is that a replica can know a range to be sealed, and not yet be able to truncate. It remembers the last such cut, and truncates when
that checkpoint arrives.

## What the new timing turned up

One of 900 seeds then stuck. We took it for a truncation that never came, and it was not. The bucket had come back after an outage, and four
shards recorded their backlogs within half a second, while the archive's PUT still sat out its pause. One voter's disk was full. The seals took
its last room, so `Archived` could not be committed, and without that no log could be emptied.

It is rare by chance: the code before the change passed 600 seeds of that story. So we added one in which the archive comes back five seconds after the rest of the bucket.

| option | seeds that stick | |
|---|---|---|
| no bound | 27 of 100 | |
| keep room for `Archived` in the catalog's log | not built | Entries commit in order, so it would still wait behind the seals that do not fit. |
| at most 8 of a shard's seals wait for the archive | 2 of 100 | Our first fix (ae04c10). It does not follow the room that the catalog has, and a lower number would slow every drain. |
| **no seal is taken while a sixteenth of the catalog's quota waits for the archive** | 0 of 300 | Chosen. The quota is that of the voter with the least. From a log of 2 GB on, the backlog's own bound of 8 MiB comes first. |

## Circles of imports

`scripts/import-circles` lists the modules of a crate that reach one another.

| crate | modules in circles | now | |
|---|---|---|---|
| `index` | 7 | 0 | |
| `cold` | 7 | 0 | |
| `kafka` | 16 | 7 | A connection keeps its fetch session, and a login ends in a connection. |
| `broker` | 5 | 4 | The node's handle lies with the node's thread. |
| `catalog` | 12 | 12 | Each subject's file holds its part of the state and its commands. To part them would double the files that one command passes through. |
