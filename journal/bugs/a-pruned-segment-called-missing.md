# A segment that had just been pruned was called missing

**How it showed.** In seed 92000635 of `--rotting --failing-reads --wild big,upgrade,cut`, a broker said that it could not seal, since a segment of the archive was missing and should be put back. Nothing was missing.

**Cause.** To find the newest segment, it lists them and then reads the last. That read was put off by an outage of the bucket. Meanwhile the catalog's leader wrote two snapshots, and pruned the segment.
A real cluster has 512 segments to a snapshot, so there it takes a broker that stands still for minutes. Its next check ended the alarm.

**Fix.** If the segment is gone, it lists again. It says "missing" only if no later one has come.

**Test.** `a_segment_that_is_pruned_while_a_broker_stands_still_is_not_called_missing`.

**Cost.** One more listing, in that case alone.
