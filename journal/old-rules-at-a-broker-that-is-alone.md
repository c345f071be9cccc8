# A broker that heard no other obeyed users who had been deleted

**Found by** the review of what the documents called limits.

**How it showed.** A user was deleted while one broker was cut off. There it could still log in, list topics, settings and ACLs, and open the status page, for as long as the cut lasted.

**Cause.** A broker doubted its rules only once it had heard of newer ones.

**Fix.** After two seconds alone, a broker answers only `admin` from its catalog. Others get the list of brokers, LEADER_NOT_AVAILABLE for any topic that they name, and the usual retriable answers to producers and consumers.
If it sees most of the catalog's voters run, it also hangs up on their logins. It does not do so otherwise, because kcat and kafka-python end when no broker lets them in.

**Test.** `test_a_broker_that_hears_no_other_tells_a_deleted_user_nothing`.

**Cost.** On a secured cluster, only `admin` can describe anything at the last broker of three. Two or more brokers that are cut off together still keep their rules: they cannot tell that from a catalog that is down, through which their shards must go on.
