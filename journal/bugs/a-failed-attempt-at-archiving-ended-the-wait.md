# One failed attempt at archiving let deletions be answered early

**Who found it.** It was a lead from reading [the wait for the archive](what-a-disaster-undid-though-the-bucket-answered.md).

**How it showed.** The bucket refused the archive's PUTs for a few seconds, and answered all else. A topic's deletion was confirmed at once, so a disaster would have undone it.

**Cause.** The wait ended under any trouble of the archive. But one failed attempt raises that, as does a second voter that takes over 6 s to find a segment. The next attempt follows in half a second, and the trouble stands until it has succeeded.

**Fix.** The wait no longer looks at troubles. It goes on for as long as some broker has the bucket, up to its limit.

**Test.** `test_a_deletion_waits_for_the_archive_though_an_attempt_at_archiving_has_failed`.

**Cost.** While the archive is stuck and the bucket answers, each such request takes its full 12 s.
