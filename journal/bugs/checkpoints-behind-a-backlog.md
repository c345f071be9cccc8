# Memory grew with the log in an outage of the bucket

**How it showed.** With `memory=128MiB`, 150,000 pairs of producer and partition and the bucket down, a broker took over 400 MiB, and as much after a restart.
At the guide's sizes that would have killed every broker at once.

**Cause.** Every unsealed range held its encoded checkpoint, on every replica, and nothing counted those.

**Fix.** They get an eighth of the tail's share, or four checkpoints if that is more. Half of those that are kept came last, and half are spread over the log.
Any other is worked out again from an earlier one, since the ledger follows from the log. A read-back gives its range's checkpoint on the way, so the sealer reads nothing twice.
A restart that cuts faster than it can encode skips some. Pushing back on producers instead would have shortened the outage that a log can outlast.

**Cost.** Only behind such a backlog: followers read it once more from their disks as it drains, and a reader's first range in it waits for the entries since the
checkpoint before. No format changed. Each range still keeps some 40 bytes for each partition that has records in it.

**Test.** `tests/history/test_full_log.py`. The simulator's smaller memories keep only a few checkpoints.
