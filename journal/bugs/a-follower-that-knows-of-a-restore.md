# A follower that knew of a restore helped to acknowledge records

**Who found it.** The independent tester of flaky tests, by reading.

**How it showed.** Two old brokers returned after a restore. The follower had read the claim, and the leader had yet to reach the bucket. It acknowledged a record that could never be sealed.

**Cause.** Only the leader's own knowledge stopped writes. The follower could not simply fall silent, as after a revival, since the old records must stay readable.

**Fix.** A broker announces a restore that it has found. A leader that hears of one takes no record until it has looked in its own bucket, since the peer's may be a copy.

**Cost.** It needs cluster version 6. A broker that is started on a restored copy holds producers up for one GET, or for as long as the right bucket is down.

**Tests.** `test_nothing_is_acknowledged_beside_a_follower_that_has_read_of_a_restore`.

At first only records were held back, and a group's commit was still acknowledged and lost. Now a commit, and the deletion of a group or an offset, ask the same rule as a record. The same test shows it.
