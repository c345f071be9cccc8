# A refused alter had shortened the retention

**How it showed.** The independent tester of upgrades found it. The command failed for its partitions, and the records expired.

**Cause.** Settings were changed before the growth was tried.

**Fix.** The growth is validated first, and a later failure says what was changed.

**Test.** `test_an_alter_that_is_refused_changes_nothing`

**Cost.** It sends one more change, which only validates.
