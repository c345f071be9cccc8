# `weir consume --group --from end` skipped records between two runs

**Found by** the independent tester of the operator's tools.

**How it showed.** A run that printed nothing of a partition committed nothing there. The next run began at the new end, and skipped what had come meanwhile.

**Cause.** Only what was printed was committed, and `end`, `-10` and `2h` name another place in each run.

**Fix.** With such a place, the command first commits it wherever the group has no offset.

**Test.** `test_a_group_that_consumed_from_the_end_goes_on_from_there_though_it_got_nothing`

**Cost.** One commit.
