# `weir consume --follow` in an outage of the bucket

**Found by** the independent tester of upgrades.

**How it showed.** It exited after `--timeout`, which is documented only without `--follow`.

**Cause.** Since version 5 a broker answers with error 6 then, and the command still expected empty answers.

**Fix.** A reader with no end takes that error for "no records yet".

**Cost.** Its other partitions wait too while one gets that error.

**Test.** `test_a_follower_waits_out_the_bucket`.
