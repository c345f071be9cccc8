# Followers asked their logs for less room than one entry needed

**How it showed.** In the simulator, a shard whose log had filled never committed again once the bucket was back. Both followers had no room for an entry of 512 KiB, on disks that were mostly free.

**Cause.** A broker with one shard asked its log to grow by what the shard lacked. But a quiet shard is granted three quarters of the room at most, so it could lack the same for ever while the log saw no reason to grow.

**Fix.** It asks for at least twice that, as a broker with more shards already did.

**Test.** `no_batch_on_a_slow_uplink_overtakes_one_that_a_filling_log_refused`, with its second seed.

**Cost.** Such a log may own one entry's worth of disk more.
