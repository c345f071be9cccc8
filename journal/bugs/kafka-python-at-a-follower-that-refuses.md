# kafka-python stayed at a follower that refused it

**How it showed.** The independent tester of reads found it. With `client_rack`, it read nothing more once the log start had passed it, or its follower had lost the bucket.

**Cause.** It keeps its preferred replica at error 6, and reads the replica that a response names only if there is no error.

**Fix.** It gets the leader's name with no error and no bounds. Keeping it at the leader, as KafkaJS is kept, would have taken reads in its own rack from it.

**Test.** `a_follower_that_refuses_kafka_python_names_the_leader_without_an_error`

**Cost.** None.
