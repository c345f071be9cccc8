# A passing lack of threads ended a broker

**How it showed.** At a limit on tasks, an idle broker panicked with "OS can't spawn worker thread".

**Cause.** A pool's blocking threads end after 10 s without work, and tokio panics if it has none and can start none.

**Fix.** Each pool has one that stays for good, and that keeps another in work. To keep them all would have been simpler, but a sleeping thread holds on to the memory that others free for it.

**Cost.** About two idle threads for each of seven runtimes.

**Test.** `test_a_broker_outlives_a_time_in_which_it_can_start_no_thread`.
