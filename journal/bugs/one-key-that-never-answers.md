# One key that was never answered stopped a shard's sealing

**How it showed.** It was found by reading, and then by a test. The bucket did everything but answer the PUTs of one key. The shard sealed nothing more, for as long as it kept its leader.

**Cause.** An upload that fails goes on under the same keys, so that what has landed counts.

**Fix.** After three runs in which nothing landed, though the bucket answered the upload's listings, it begins again under a new attempt. The patience doubles each time, so that a bucket which is
only [narrow](a-narrow-bucket.md) is not sent the same range for ever.

**Test.** `one_key_that_is_never_answered_does_not_stop_sealing`.

**Cost.** What the abandoned attempt had stored is sent again, and lies in the bucket until the search for orphans finds it.
