# A revived catalog that never gained a second broker

**How it showed.** In one seed of `--wild meanwhile,catalog,snipe`, the survivor led the revived catalog alone for good. No other broker could follow it, so no shard could be revived.

**Cause.** The survivor had just woken from a pause, when it counts nobody as up, not even itself. By reading, its claim then named no brokers, and a catalog that wants no voters never changes its members.

**Fix.** A revival waits until the broker has heard its own heartbeat again.

**Test.** `a_broker_that_wakes_from_a_pause_claims_no_archive_before_it_has_looked_around`.

**Cost.** None.
