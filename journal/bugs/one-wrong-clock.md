# One wrong clock deleted all history

**How it showed.** The clock of the catalog's leader was a day ahead for two seconds, and every sealed record of a topic with an hour of retention was deleted.
A shard's leader whose clock was a day behind dated new records so far back that they expired as soon as they were sealed.

**Cause.** Retention and `LogAppendTime` each read one broker's clock.

**Fix.** Broker heartbeats carry the time of day. Retention goes by a time that most of the clocks that are heard have reached, and by two at least.
A record is dated by the broker's own clock or the middle one, whichever is later. A clock that is a minute from most others is a trouble.

A lone broker has nobody to ask, and a bad time server moves all clocks together. So each broker also notices a jump against its monotonic clock.
Records then expire by the earlier of the two times and are dated by the later, until the jump has stood for an hour and the bucket answers.
S3 answers no request that is signed 15 minutes off. That also guards a lone broker that starts with a wrong clock, since maintenance waits for the bucket.

**Tests.** `tests/history/test_wrong_clocks.py`, and those in `crates/core/node/src/clocks.rs`. The simulator's clocks jump by a year, and its oracle allows retention to be early by nothing for one that is ahead.
Two such clocks excuse the lesser of their skews. One in a cluster that was founded at an older version or by one broker excuses its own:
the fault moves the monotonic clock too, which a broker with nobody to ask cannot know.

A simulated lone broker then expired records 1.5 s early: the fault had put its time of day forward by 3 s, and its monotonic clock by 1.4 s. It doubted the jump and went by the lesser, as it should.
No broker can tell two clocks that move together from a pause. The excuse above covers that.

**Cost.** A field in the heartbeat, from cluster version 4. Retention is late by a heartbeat, and after a step forward by that step for an hour.
It waits while only one broker of several is up. A record that is dated by a clock that is ahead is still kept for that much longer.
