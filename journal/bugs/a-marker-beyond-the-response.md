# A reader waited at a long transaction while its leader's catalog lagged

**Who found it.** The developer of [the first fix](aborts-from-a-slow-bucket.md).

**How it showed.** A reader at `read_committed` got nothing of a sealed transaction that was longer than one fetch.

**Cause.** Such a leader lacks the newest lists of aborts, so it served a transaction only if the response had its marker.

**Fix.** If that leaves the response empty, the leader reads on in the bucket for the marker. It has every list that far, so a marker that is in none is a commit.

**What remains.** The reader still waits if the marker is over 64 MiB away, or in a seal that this catalog lacks.

**Cost.** While the catalog lags, each such fetch may read up to 64 MiB more, mostly from the cache.

**Test.** `test_a_leader_whose_catalog_lags_serves_a_transaction_that_is_longer_than_a_fetch`.
It now fetches from the leader itself. Its stock consumer sometimes asked only a broker on the other side of the cut, which knew of no leader.
