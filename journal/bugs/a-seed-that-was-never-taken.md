# A lost shard got no advice, because a retired broker had never taken its seed

**How it showed.** It was found by reading, and then by a test. One of a shard's first voters died before the shard started, and was drained. Later all three replicas came back empty, and the status advised nothing.

**Cause.** A shard with a seed left to claim was taken for one that has yet to start.

**Fix.** A retired broker's seed does not count.

**Test.** `a_lost_shard_gets_advice_though_a_retired_broker_never_took_its_seed`.

**Cost.** None.
