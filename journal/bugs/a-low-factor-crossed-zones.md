# A low replication factor sent reads across zones

**How it showed.** MirrorMaker creates topics with a factor of 2 unless it is told otherwise. A reviewer then saw 33% of the bytes that were fetched with `client.rack` cross zones, though each zone had a replica.

**Cause.** The factor must read back (T4), so Metadata lists only so many replicas. Java goes only to a listed replica, and so no client was sent to any other.

**Fix.** Both conditions on the factor are gone.

- A leader names the replica in the reader's rack, listed or not. librdkafka and sarama go there. Java does not, nor does franz-go unless that broker is listed for some other partition. They return at the same offset, which [already keeps a reader at the leader](../reading-from-followers.md#how-clients-leave-a-follower) for 10 s. By their sources, aiokafka goes there and kafka-python does not.
- For a client whose zone is known, the replica there is named as the leader and is the first that is listed. The count is still the factor.

The reviewer's script, which reads with librdkafka, now shows 0%.

**What is left.** A request for Metadata does not carry `client.rack`, and may go to any broker. So Java, franz-go and kafka-python need `zone=` in their id, or a listener with a rack. To list three replicas for everybody would make Terraform recreate the topic.

**Cost.** Without those, such a reader gets one answer without records for each such partition every 10 s. By their sources, Java and franz-go then refresh their Metadata.

**Tests.** `test_a_low_replication_factor_keeps_at_the_leader_only_clients_that_insist_on_a_listed_replica` and `test_a_low_replication_factor_reads_back_in_every_zone_and_includes_the_replica_there`.
