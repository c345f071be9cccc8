# A full log ended its broker when reads failed for a moment

**How it showed.** A log at its capacity had a few live bytes in every segment. Its reads began to fail, and the next segment that it needed ended the broker.

**Cause.** Its room counted on emptying those segments, and [what cannot be read is not moved](reads-that-failed-for-a-while.md).

**Fix.** The log waits for its reads to recover, for about a minute. A disk that stays unreadable for longer has failed, and ends its broker as a failed write does. That loses nothing.

**Cost.** The broker writes nothing while it waits. The simulator's disk cannot wait, so there the broker still ends, and is started again.

**Tests.** `a_log_that_runs_out_of_room_while_reads_fail_waits_for_them`, and `a_log_that_ran_out_of_room_while_reads_failed_restarts_with_all_its_entries_and_with_room`.
