# Shards that could not start took room from those that served

**How it showed.** With the bucket down and the logs 47% full, `weir add-shards` doubled the shards. The logs were at once 97% full, and produces and commits were refused.

**Cause.** A new shard starts only once the archive knows of it, but took its share of each log as soon as it was in the catalog.

**Fix.** It has no share until it may start.

**Cost.** When the bucket returns, the old logs can be over their new shares, and hold producers back until they have sealed that much.

**A second way.** If the bucket returned for only a moment, they stayed so: from 47% to 97%. So `weir add-shards` is now refused if a log would be too full for records at its new share.
A cluster that is far behind must add fewer shards at a time, or brokers with them. To hold the seeds back instead would leave shards in the catalog that might never start.

The check is made when the operator asks. If the logs fill further before the new shards start, they are then as full as if those had started at once.

**Tests.** `test_only_so_many_shards_are_added_as_the_old_logs_have_room_beside`, `test_shards_that_cannot_start_yet_take_nothing_from_those_that_serve`, `test_new_shards_wait_for_the_old_logs_to_drain`.
