# A growing log ended its broker for want of files

**How it showed.** After `log.capacity` was raised from 32 to 448 MiB, brokers with a backlog ended with "cannot allocate a segment (Too many open files)". So did one whose machine had no file to give for a moment.

**Cause.** Each segment is an open file, and their size is kept for good. A fixed number of files was kept from the clients, and a failure to open one was fatal.

**Fix.** As many files as the log may need are kept from the clients, up to half of all. The log grows no further than that allows, and warns at its start if that is below its capacity.
Merely to wait for a file would not do: a log that took them all could open no socket to the bucket, and would never empty. A segment that still cannot be opened is asked for again, as on a full disk.

**Cost.** Under a low limit on open files the log stays below `log.capacity`, and a large log leaves fewer files to clients. While no file can be opened, the status calls the disk full.

**Test.** `test_a_log_whose_capacity_was_raised_fills_without_ending_a_broker` and `test_a_broker_outlives_a_time_in_which_it_can_open_no_file`.
