# A test deleted the folder of a log that was still growing

**How it showed.** `an_old_witness_is_removed_once_its_mark_is_gone_and_its_broker_has_ended` failed once in CI, and then in 27 of 703 runs on a real disk with 32 test threads.

**Cause.** The test got rid of the mark by dropping its temporary folder while the log was open. The log makes its next segment ahead of need, on a thread of its own.
If that file appeared in the middle of the deletion, the deletion gave up in silence. The mark stayed, and so, rightly, did its witness. The folder that CI left behind held the mark and one new segment.

A second race was found by reading. A broker that starts tried an exclusive lock to learn whether a witness is in use. So two that started together could take each other for its owner, and one went on before the other had removed it.

**Fix.** The test removes the mark alone, and checks that it could. The lock that only asks is a shared one.

That lock can still meet the witness's own broker as it starts, if it has been down for an hour and its mark is gone or in another container. That costs it a rejoin, as does the removal of its witness, and no data.

**Test.** The same test, which now also holds a shared lock as a second broker would. It failed in none of 723 runs.

**Cost.** None.
