# Partly open: a broker that heard no other obeyed users who had been deleted

**Found by** the review of what the documents called limits.

**How it showed.** A user was deleted while one broker was cut off. There it could still log in, list topics, settings and ACLs, and open the status page, for as long as the cut lasted.

**Cause.** A broker doubted its rules only once it had heard of newer ones.

**What failed.** At first, a broker that was alone answered Metadata with the brokers only, and hung up on logins if it saw the others run. The independent tester of fixes found that far worse than the leak.
One cut broker ended Kafka Streams, which took its topics for missing, and KafkaJS, which takes a broken login as final. Java's producer forgot its topic and failed records. That was undone.

**Fix.** After two seconds alone, a broker describes settings, quotas, users and ACLs only to `admin`, and takes no other password on the admin port. A deleted user can still log in there and list topics.

**Test.** `test_a_broker_that_hears_no_other_tells_a_deleted_user_nothing`. Its case of topics is expected to fail.

**Cost.** On a secured cluster, only `admin` can describe those at the last broker of three. Two or more brokers that are cut off together still keep their rules: they cannot tell that from a catalog that is down, through which their shards must go on.
