# `find-hanging` asks followers

**Found by** the independent tester of reports.

**How it showed.** `kafka-transactions.sh find-hanging --broker-id` ended with NOT_LEADER_OR_FOLLOWER.

**Cause.** The tool asks a broker about all its replicas, and only leaders answered DescribeProducers.

**Fix.** A follower answers from its own ledger, as in Kafka.

**Tests.** `test_every_replica_describes_a_partitions_producers`.

**Cost.** A follower's answer may lag.
