# A full `log.mark_dir` ended a broker of 200 replicas

**How it showed.** It ended with "cannot store the mark of the log", at every start.

**Cause.** Only the mark's first page is reserved, and a failure to store the rest was fatal.

**Fix.** The mark is then erased, which needs only that page, and the write goes on. Each later write tries again. If it cannot even be erased the broker still ends, since an old mark would vouch for an old disk.

**Cost.** While the folder is full, a crash costs a rejoin.

**Test.** `test_a_full_mark_dir_ends_no_broker`.
