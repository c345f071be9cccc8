# Silent name servers stalled reads of the log

**How it showed.** While look-ups of the bucket's name took 20 s to fail, a backlog on the brokers' own disks was read at a fiftieth of its speed.

**Cause.** Each try to connect began a look-up, which kept a blocking thread long after the try had ended. Reads of the log wait for the same eight threads.

**Fix.** Both of a bucket's HTTP clients share one resolver, in which a name has one look-up under way.

**Cost.** When the name servers return, the look-up that is under way must end first.

**Test.** `test_unsealed_records_are_read_while_the_buckets_name_cannot_be_looked_up`.
