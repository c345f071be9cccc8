# `--from-era` gave up later eras without a word, and a dry run hid a second history

**Found by** the independent tester of the recovery fixes, in [the fix for restores that were tried on a backup](a-restore-that-was-tried-on-a-backup.md).

**How it showed.** A cluster was restored to era 1, and sealed records. `weir restore --era 2 --from-era 0` then dropped all of them, and said that it was "without the archive's last 0 segments".
And on a backup with two histories, `weir restore --dry-run` without `--era` showed the rehearsal's state as if there were no other.

**Cause.** With `--from-era`, what is given up was counted only within that era. Without `--era` or `--skip-missing`, nothing looked for a fork.

**Fix.** The restore and its dry run name each era after the chosen one, with its last seal, also in `--json`. A dry run without an era notes a fork on stderr.
Only the report changes: giving up later eras is what the flag is for, so it is not refused. `weir verify` still says nothing of a second history. The tester once saw it count that history's objects as orphans.

**Cost.** Both cases list the archive again, and read the last segments of the eras that they name.

**Tests.** `test_a_restore_of_an_earlier_era_names_each_that_it_gives_up` and `test_a_dry_run_without_an_era_says_that_there_are_two_histories`. Both fail without the fix.
