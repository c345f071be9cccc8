# A follower that was given up helped to acknowledge

**How it showed.** The independent tester of flaky tests found it. A record was acknowledged after a revival, and lost.

**Cause.** Only a leader heeded the news of the catalog's revival.

**Fix.** A broker that knows silences its shards' replicas. One that knows of a restore does not yet.

**Test.** `test_a_follower_that_has_read_of_the_revival_helps_to_acknowledge_nothing`

**Cost.** Reads stop there too, until it has joined the revived catalog.
