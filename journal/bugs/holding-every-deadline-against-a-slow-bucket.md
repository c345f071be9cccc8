# Holding every deadline against a slow bucket

Everything must work over a bucket with a p99 of 2 s, and over one that takes 2 s for every request. So each deadline that waits for the bucket was read, and its requests in a row were counted.

| what waits | for how long | requests in a row | verdict |
|---|---|---|---|
| A disk without a proof, for the archive's end | 5 s | 3 | [It reused offsets](old-disks-over-a-slow-bucket.md). |
| An empty disk, for the archive's owner | 2 s | 3 | [It joined the wrong cluster](an-empty-disk-over-a-slow-bucket.md). |
| A connection, for a missed revocation | 2 s | 6 and more | [It was closed](revoking-in-bulk-at-a-lagging-broker.md). |
| A deletion, for the archive | 12 s | 6 at most | That is just enough, but [any trouble ended it](a-failed-attempt-at-archiving-ended-the-wait.md). |
| The catalog's leader, for another voter to find a segment | 6 s | 1 | Enough. It tries again. |
| A broker, for a sign of the bucket | 10 s | 2, after a pause of 4 s | Enough. |
| A restore, for its roll call | 15 s | 3, and a pause of 4 s | Enough. |
| A clean stop, for its proof | 5 s | 2 | Enough at a steady 2 s. A slower answer leaves things as a crash does, and Docker allows no more. |
| A start, for its claim of that proof | 12 s | about 5 | Enough. |
| Maintenance, for a new peer's marker | 20 s | 1 | Enough. |
| A cold read | 20 s | 1 | Enough. |
| A start at version 4, for its check of the archive | 5 s | 6 and more | It passed unchecked. |
| `weir upgrade finish`, for the same check | 5 s | 6 and more | [It never finished](an-upgrade-over-a-slow-bucket.md). |

Of the tasks that could forget their progress or fall behind, [retention and deletion did](retention-over-a-slow-bucket.md). Archiving and the search for orphans keep theirs.
Each ordered stream of reads runs to its end, and has no deadline of its own. One slow answer there costs time, and nothing else.

**The tests.** 126 system tests of restarts, repairs, moves, restores and upgrades were run once over a bucket with a median of 200 ms and a p99 of 2 s, before any of these fixes. None failed that was not expected to.
45 were run at a steady 2 s, and two of those ran out of their own time. A catalog's revival passed when it was given longer. The other waits for the previous release to write 512 segments.
[Sealing after restarts](restarts-over-a-slow-bucket.md) held once on nine brokers, with 500 topics and 18 restarts.

`tests/history/test_slow_bucket.py` keeps a repair, a move, a restore and an upgrade at that p99. `test_sealing_goes_on_through_restarts_over_a_slow_bucket` is the restart.
