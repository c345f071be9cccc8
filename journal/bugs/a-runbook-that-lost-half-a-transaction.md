# The steps for a cluster that was restored from lost half a transaction

**Found by** the independent tester of the operator's tools.

**How it showed.** A seal fell inside a transaction, which then committed. After a restore beside that cluster, the documented steps brought over only the records after the seal.

**Cause.** They read the old cluster from the new one's end. But the new one aborts what was open there, and no command showed where that begins.

**Fix.** `weir topic describe --json` gives each partition's `stable` offset. The steps read from there, and leave out the lines that the resumed cluster prints too. To send everything from that offset would repeat the plain records behind it.

**Test.** `test_what_is_read_from_the_old_cluster_makes_a_transaction_whole_that_a_restore_aborts`.

**Cost.** One more step, and one more request in that command. `weir read-out` cannot give sealed records, so with disks alone the operator must pick them from `--uncommitted`.
