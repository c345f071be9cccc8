# A shard took records that it could never seal

**How it showed.** [A fork had sealed its own records](a-fork-that-the-archive-ruled-out.md), and the others revived the catalog as advised. Their shard's log was the longer one. It served as if all were well, and acknowledged records, but sealed nothing ever again.

**Cause.** A leader checked only that its log does not end before the sealed history, and not that the history is its own.

**Fix.** The history must end at one of the log's cuts, in the same term. If not, the shard refuses records, retriably, drops nothing as sealed, and says so. It can still be read, since no other copy of its records exists.

**Test.** `test_a_longer_log_that_a_fork_has_sealed_over_is_read_but_takes_no_record`.

**Cost.** None to a log that can be sealed. [Two logs that were cut at the same index in the same term](two-logs-that-were-cut-alike.md) were not told apart at first.
