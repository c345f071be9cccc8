# An old cluster hid its last records

The independent testers of transactions and of the operator's tools found it. After a restore, the old cluster's unsealed records lay behind an open transaction for good, and the runbook missed them.

**Cause.** A cluster that has been restored from logged nothing about transactions, so not even a timeout could end one.

**Fix.** From cluster version 6 it still logs aborts, and writes markers on the shards that have unsealed records. It takes no commit.
Those markers' offsets lie within the restore's hole. A cluster that was never resumed has no unsealed record, and so uses no offset.

**Test.** `test_a_cluster_that_was_restored_from_serves_the_records_behind_an_open_transaction`.

**Cost.** `weir transaction abort` [still failed there](an-abort-that-needed-a-producer-id.md), since it started a new producer.
