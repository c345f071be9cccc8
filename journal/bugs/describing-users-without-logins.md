# Describing users where nobody logs in

**Found by** the independent tester of reports.

**How it showed.** `kafka-configs.sh --describe --entity-type users` printed the quotas, and then failed.

**Cause.** It also sends DescribeUserScramCredentials, which an open cluster did not offer.

**Fix.** Every listener offers it, to whoever may describe the cluster.

**Cost.** None.

**Test.** `test_users_are_described_where_nobody_logs_in`.
