# Old disks reused sealed offsets over a slow bucket

**Who found it.** The [review of fixed deadlines](holding-every-deadline-against-a-slow-bucket.md).

**How it showed.** All three brokers were put back to old images, and every request to the bucket took 2 s. A record was acknowledged at offset 100, though the bucket held others up to 1,000.

**Cause.** A broker without a proof waited 5 s for the archive's newest segment, since it must start while the bucket is down. To read that takes three requests in a row, and the third is needed only if the disk is old.

**Fix.** If the bucket answers anything within those 5 s, the broker waits up to 20 s more. A bucket that is down holds up a start for no longer than before.

**Test.** `test_old_disks_serve_nobody_while_a_slow_bucket_is_being_asked`.

**Cost.** After a power cut of every broker, a bucket that answers once and then fails delays the start by up to 25 s rather than 5.
