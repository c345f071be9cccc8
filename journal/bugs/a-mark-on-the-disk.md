# A mark on the data disk was rolled back with it

**How it showed.** `log.mark_dir` was inside `data_dir`. One disk of three was put back to a snapshot, passed for current, and 1,000 acknowledged records were lost.

**Cause.** Any folder was accepted, and a mark was believed however long it had lain there.

**Fix.** A folder inside `data_dir` is refused. A mark that is not in memory gets a file beside it with the kernel's boot id, and is erased if that is another boot's.
The id is not in the mark itself, so an older build still reads that.

**Tests.** `test_one_disk_that_is_rolled_back_with_its_mark_dir_loses_no_record`, `a_mark_that_has_outlived_the_machine_proves_nothing`.

**Cost.** A broker that had its marks inside `data_dir` does not start until the setting is changed.
