# Two buckets were confirmed at once

**How it showed.** During an outage two brokers of three were restarted on a copy of the bucket. The first bucket came back, and the third uploaded to it.
Those seals were archived in the copy, which then had 2,800 of 3,600 records.

**Cause.** The catalog's voters may overrule a confirmed broker that cannot answer, and that one never heard of it.

**Fix.** A confirmed broker's question about its marker now stands, and every broker seals only while it has found the markers of all the confirmed ones.
If one is missing it loses its confirmation and withdraws its seals. It asks again under a new marker, since a copy may have the old one.
Checking again after each failure of the bucket would not do: a broker that was paused or cut off has seen no failure.
A seal may also be recorded before the move, and archived after it. So new maintenance first looks for the objects of the seals that it inherits.

**Cost.** A GET for each pair of processes, and for each inherited object. If a copy lacks one of those, nothing is sealed until it is put there. No format changed.
A broker of an earlier build withdraws its question, so it is not looked for.

**Test.** `test_a_rolling_move_to_a_copy_during_an_outage_leaves_one_bucket_whole`, and `a_seal_is_not_archived_in_a_copy_of_the_bucket_that_lacks_its_objects`.
