# A revived shard waited for the brokers whose loss had made it

**How it showed.** In the simulator, with seed 8018 of `--reshaping --wild meanwhile,wrecks,snipe`. The catalog and the shards were revived on one survivor, which then restarted without a proof of one shard's log.
That shard had no leader from then on, and asked for a vouch.

**Cause.** Under a revived catalog, [a sole voter first hears from every other broker](a-revived-catalog-and-a-sole-voter.md), since a placement may have been lost. That held for logs which began after the revival too, though the catalog has lost nothing about those.

**Fix.** Only a log that is older than the catalog's last revival waits. No format changes.

**Test.** `only_a_log_that_is_older_than_the_last_revival_may_have_lost_a_placement` holds the rule, and that seed passed again.

**Cost.** None.
