# Verifying a former topic

**Found by** the independent tester of the operator's tools.

**How it showed.** `weir verify --topic scans --progress-file F` succeeded although every object of `scans` was missing.

**Cause.** The saved progress had the id of an earlier topic of that name.

**Fix.** The names are looked up in every round, and the progress is dropped if they lead to other topics.

**Cost.** A run fails if a topic that it names is deleted meanwhile.

**Test.** `test_verify_with_saved_progress_checks_the_topic_that_now_has_the_name`.
