# Shards that could not start took room from those that served

**How it showed.** With the bucket down and the logs 47% full, `weir add-shards` doubled the shards. The logs were at once 97% full, and produces and commits were refused.

**Cause.** A new shard starts only once the archive knows of it, but took its share of each log as soon as it was in the catalog.

**Fix.** It has no share until it may start.

**Cost.** When the bucket returns, the old logs can be over their new shares, and hold producers back until they have sealed that much.

**Test.** `test_shards_that_cannot_start_yet_take_nothing_from_those_that_serve`.
