# Files that were deleted again during a wait were not put back

**How it showed.** A log's files were deleted, and one had a bad sector. The log put back the rest and [waited](deleted-files-that-could-not-be-read.md). They were deleted again, and stayed so. The restart that its warning advises would then have lost the whole log, and not one sector.

**Cause.** The files to put back were listed once, before the wait.

**Fix.** Every round of the wait looks at every file, the identity and the unfinished copies included.

**Cost.** None but those looks, while the log waits anyway.

**Test.** `what_is_deleted_again_while_a_bad_sector_is_waited_for_is_put_back_again`.
