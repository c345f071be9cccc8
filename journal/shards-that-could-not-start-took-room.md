# Shards that could not start took room from those that served

**How it showed.** With the bucket down and the logs 47% full, `weir add-shards` doubled the shards. The logs were at once 97% full, and produces and commits were refused.

**Cause.** A new shard starts only once the archive knows of it, but took its share of each log as soon as it was in the catalog.

**Fix.** It has no share until it may start.

**Cost.** When the bucket returns, the old logs can be over their new shares, and hold producers back until they have sealed that much.

**Still open.** If the bucket returns for only a moment, they stay so: from 47% to 97% in `test_new_shards_wait_for_the_old_logs_to_drain`. No fix was tried. To hold seeds back until the old logs fit would keep shards from starting in a cluster that is busy enough to need them.

**Test.** `test_shards_that_cannot_start_yet_take_nothing_from_those_that_serve`.
