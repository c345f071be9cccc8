# The age of unsealed records began again with each leader

**Found by** the independent tester of upgrades.

**How it showed.** In a bucket outage, a leader's restart took `weir_shard_unsealed_age_seconds` from 25 to 0.8, which resets two alerts.

**Cause.** A new leader dated all that it inherited by its own election.

**Fix.** It adds the age that the last leader reported, until it has sealed further than that one had.

**Test.** `test_the_age_of_the_oldest_unsealed_record_outlasts_a_change_of_leader`.

**Cost.** None. The age is kept only in memory, so it still begins again if all brokers restart at once.
