# Over a slow bucket, an empty disk joined a survivor from before a restore

**Who found it.** The [review of fixed deadlines](holding-every-deadline-against-a-slow-bucket.md).

**How it showed.** A broker with an empty disk was greeted first by a survivor of the old cluster, and took its side. It then refused the restored cluster until it was wiped again.

**Cause.** It asks the bucket whose the archive is, which takes three requests in a row. It waited 2 s for all three, and then went by the peer's word.

**Fix.** One more request tells a slow bucket from one that is down. If that is answered, the broker waits up to 20 s more.

**Test.** `test_an_empty_broker_does_not_join_a_survivor_from_before_a_restore[slow bucket]`.

**Cost.** One listing. If the bucket neither answers nor fails, an empty broker joins after 8 s rather than 2.
