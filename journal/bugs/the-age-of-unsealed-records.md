# The age of unsealed records began again with each leader

**Found by** the independent tester of upgrades.

**How it showed.** In a bucket outage, a leader's restart took `weir_shard_unsealed_age_seconds` from 25 to 0.8, which resets two alerts.

**Cause.** A new leader dated all that it inherited by its own election.

**Fix.** It adds the age that the last leader reported, until it has sealed further than that one had.
After a restart of all brokers there is no such report. So from cluster version 6, each cut in the log bears the time of day of its first record.

**Tests.** `test_the_age_of_the_oldest_unsealed_record_outlasts_a_restart_of_all_brokers`, `test_the_age_of_the_oldest_unsealed_record_outlasts_a_change_of_leader`.

**Cost.** Seven bytes for each cut. Records that are not yet cut, and so are younger than `seal.interval`, still begin again at such a restart.
