# Every broker stood aside for one that could only read

**How it showed.** The bucket refused every PUT, and one broker of three was restarted. The other two gave it all their leads, and failed `/readyz`.

**Cause.** A broker that is not confirmed [looks at the bucket](one-broker-loses-the-bucket.md) with a GET alone. So it was in reach, while those that also tried a PUT were not.

**Fix.** A broker compares itself only with those that are confirmed. No other could seal in its place.

**Cost.** None.

**Test.** `a_broker_stands_aside_only_for_one_that_could_seal`.
