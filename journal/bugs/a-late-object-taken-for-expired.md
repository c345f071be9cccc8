# A late object that was about to expire stayed in a restored catalog

**How it showed.** A cluster under load was restored with `--skip-missing` from a copy that lacked some of the last seconds' objects. One of its topics kept records for 12 s.
For a minute the status said that "a consumer cannot go on", and named two objects that had never arrived. Then it was well.

**Cause.** A missing object [passed for deleted](objects-that-a-restore-still-named.md) if its records, and all before them, were within 15 minutes of expiry, since a deletion may overtake its segment.
But the partition's start was raised only if that object was its first. Otherwise the catalog went on naming it, and readers waited there until it expired.

**Fix.** The guess is gone. [Every recent object that is missing is taken out of the index](an-object-that-one-partition-lacked.md), whatever its age.

**Tests.** `test_a_partition_ends_before_an_object_that_never_reached_the_copy`, with a retention of ten minutes, and `test_a_partition_ends_before_an_object_that_never_reached_the_copy`, with an hour.

**Cost.** If it really had expired, its shard's time is earlier than it need be.
