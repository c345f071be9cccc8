# Deleted files were given up while they could not be read

**How it showed.** A broker's files were deleted while its reads failed for a second. With segments of over a MiB it ended, and the files went with it. With smaller ones it put back blank files, and said nothing.

**Cause.** [The copy](deleted-log-files.md) took a block that failed twice running for a bad sector, and a whole MiB for a reason to end.
Also, a write's file was checked once, and could be deleted while the others were being put back.

**Fix.** A deleted file's handle is given up only once every block has been read. The log first puts back all that it can read, of every file, and then waits for the rest and says so.
A write counts only once a check has found its file in place.

**Cost.** A deleted file with a sector that is bad for good stalls its broker until that is restarted. The start then finds the damage, and repairs it from the peers.

**Tests.** `test_files_that_are_deleted_while_reads_fail_are_put_back_whole`, `files_that_are_deleted_while_reads_fail_are_kept_until_they_can_be_read`,
`a_write_does_not_count_if_its_file_is_deleted_while_another_is_put_back`, and for the cost `a_bad_sector_in_a_deleted_file_costs_only_what_lies_in_it`.
