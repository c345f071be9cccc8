# When the simulator may excuse a duplicate

## The problem

A retry is stored once for as long as the retry window lasts, and the window counts only the time in which the shard could take writes.
A fifth of the seeds shorten it to 10 s, so that rows leave. The oracle excused every retry that was sent 7 s of wall time after its first attempt.
So it could not see a window that ran on through an outage, which is just when retries come late.

## Options

| the oracle's measure | why not |
|---|---|
| the ledger's own clock | A wrong count would excuse itself. |
| a probe that writes all the time | It would change what every seed draws, and fill the small logs. |
| the time between acknowledgements | An idle shard can take writes too, so this would raise false alarms. |
| **a watcher of processes, links and answers** | Chosen. It draws no dice and sends nothing. |

`world/availability.rs` looks ten times a second. A shard could take writes if a running process leads it, reaches a second member, and is not refusing all writes for want of room.
An outage under 1.5 s counts as writable, since no leader can tell it from a quiet moment. Seconds are those of the leader's monotonic clock, which the simulator runs up to 30% fast.
A duplicate is excused only if 9 of the 10 s lie between its first attempt and the end of its last. The tenth is the watcher's own error.

## Results

The planted bug `retry-window-runs-through-an-outage` is caught by 8 of 8 seeds of a new story, in which the log stays full for longer than the window.
Without the bug, 24 seeds of that story and 100 plain seeds find no duplicate.
