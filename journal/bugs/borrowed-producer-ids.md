# Another user's batch under a producer's id

**How it showed.** A user wrote sequences 0 to 4 under the ids that would be given out next. Another user's first five records were then acknowledged as duplicates, and never stored.

**Cause.** Any id was taken from anybody, as in Kafka.

**Fix.** Where there are users, an id ends in 22 bits of a hash of its serial number and its user. Produce writes the sender's own hash there, so another user's batch goes under another id.
That needs no secret, and so survives a change of it. Refusing the batch was rejected: a producer whose credentials are changed to another user's would be stopped for good, and now it is merely unknown.

Two users share a given id with a chance of one in four million. Even then, or with an id from before cluster version 4, [other records are no duplicate](other-records-under-the-same-sequence.md): the victim gets an error.

**Test.** `tests/security/test_producer_ids.py`.

**Cost.** Cluster version 4. With users, an id takes ten bytes in the log and the bucket, and not two or three, and each batch costs two small hashes. Without users nothing changes.
