# An empty broker joined a rehearsal's leftover

**Who found it.** The independent tester of the operator's tools.

**How it showed.** A rehearsal and the real restore both had era 1. One machine still had the rehearsal's disk, and was the first to greet an empty broker. That then turned the real cluster away.

**Cause.** It held only the cluster and the generation against the bucket, and took the id of the restore from the caller. It also believed any later generation at once.

**Fix.** In an era's first generation it reads that id from the newest snapshot. The claim would be cheaper to read, but a late copy can replace it, and a rival restore can leave a second.
A generation that the bucket does not show now waits for 5 s, as another cluster does.

**What is left.** After those 5 s it joins a rehearsal of a later era. Its own bucket may as well be an old copy, and the two look the same from there. A refusal for good was not tried.
By reading, a revival and the check of the bucket still do not compare the id. That takes a broker whose settings name the other restore's bucket.

**Cost.** In a cluster that was restored from a copy, an empty broker makes three more requests before it joins, and one reads a snapshot.

**Tests.** `test_an_empty_broker_does_not_join_a_rehearsal_of_the_same_era` and `test_an_empty_broker_first_turns_away_an_era_that_its_bucket_does_not_show`.
`test_an_empty_broker_that_hears_only_a_rehearsal_of_a_later_era_does_not_join_it` is expected to fail.
