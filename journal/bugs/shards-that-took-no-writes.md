# Shards were added that took no writes

**How it showed.** The independent tester of upgrades found it. With one broker of three down, new shards had two voters, and were given partitions.

**Cause.** Nothing counted a shard's voters before relying on it.

**Fix.** Adding shards and finishing an upgrade are refused then, and the balancer asks `View::takes_writes`.

**Test.** `test_no_shard_is_added_while_one_broker_of_three_is_down`

**Cost.** Those commands need the third broker.
