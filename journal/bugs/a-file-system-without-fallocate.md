# Without `fallocate` the log owned no space

**How it showed.** On ext3, another process filled the disk, and no record was acknowledged until it let go.

**Cause.** Segments were then only lengthened, which leaves them sparse.

**Fix.** They are filled with zeros, a MiB at a time, as a rule on the thread that makes the next segment ahead of need.

**Cost.** On such a file system each segment is written once more, when it is made. An earlier build's segments stay sparse until they have been written.

**Test.** `test_a_log_goes_on_in_its_own_space_where_there_is_no_fallocate`.
