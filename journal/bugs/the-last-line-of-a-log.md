# The reason for an exit was not the last line

**How it showed.** A broker that refused an early build said why, and then that all was well with its logs. The tests that read the last line failed now and then.

**Cause.** The main thread waits for its last words to be written by the thread for standard error, and the other threads go on logging meanwhile.

**Fix.** Whatever is said after the reason for an exit is dropped.

**Cost.** Those messages.

**Test.** `nothing_follows_the_reason_for_an_exit`, and `tests/upgrading/test_commits_between_versions.py`.
