# A broker that was out of touch said that a topic did not exist

**How it showed.** A broker had missed a topic's creation, and the catalog had no leader. DescribeConfigs got UNKNOWN_TOPIC_OR_PARTITION, which admin clients hand to their caller.

**Cause.** Only Metadata, produces and reads asked whether the broker may lack topics.

**Fix.** So do the others. Requests about settings and a deletion by id get 41, DeleteRecords 6, and commits and OffsetDelete 14.

**Test.** `test_an_admin_request_is_not_told_that_a_topic_which_exists_is_unknown`.

**Cost.** While the catalog has no leader, a topic that really does not exist gets those codes too.
