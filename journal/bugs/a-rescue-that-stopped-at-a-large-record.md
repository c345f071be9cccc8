# The rescue stopped at a record that had been compressed

The independent tester of backups found it.

**How it showed.** `weir produce --from-json` ended with MESSAGE_TOO_LARGE at a record of 2 MB, which its first producer had compressed.

**Cause.** The command does not compress by default, and could only split a batch that was refused.

**Fix.** With `--from-json`, a single record that is refused so is sent again with zstd. Other lines are refused as before, since no producer has stored them yet.

**Cost.** Readers of that record need zstd. One that fitted only by a stronger compression is still refused.

**Test.** `test_a_copy_of_a_record_is_compressed_if_only_that_makes_it_fit`.
