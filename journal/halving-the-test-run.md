# Halving the test run

**The problem.** `scripts/test` took 25 minutes on 32 cores. The lint, the Rust tests, four release builds and the system tests took turns, and only 16 system tests ran at once.

**Where the time went.** On a busy machine, the 1,348 system tests took 15,900 s between them, and at least 5,700 s of processor time. That is 0.36 cores each.
So 16 workers need 990 s, and 40 need 400 s. The longest test took 211 s.

| change | what it gains by itself |
|---|---|
| 40 workers instead of 16 | About 590 s, by the sum above. |
| The lint and the Rust tests run beside the system tests, at a lower priority. | Their whole time, as far as cores are idle. |
| Downloads and builds overlap, and one earlier commit is built instead of three. | From an empty cache the first system test started after 144 s, on a busy machine and without link-time optimisation. |
| A test reads a process's state from `/proc`, not from `ps`. | `ps -L -p` reads every thread of the machine. With 10,700 threads a call took 0.43 s of processor time, and each killed broker took several calls. |
| A long test starts early enough to end with the others. | Up to 211 s at the end of the run. |

## What we rejected

- **Strictly longest first.** Tests of one length are alike, so forty JVMs or forty full logs would start together. Each test's place is drawn from its name instead, within the part of the run that lets it end in time.
- **A shared cluster for each worker, for the whole run.** With shuffled tests every worker soon had two, of 0.4 and 1.8 GB. After 138 tests they and the running ones held 22 GB.
  They would also have taken about half of the kernel's 32,768 thread ids. A shared cluster now lasts only while its worker stays in one file.
- **Forty clusters on one disk.** A cluster lays out about 400 MB of log. That comes to some 400 GB in 400 s, on a disk that wrote 1.5 GB/s, and a slow sync looks like a limping broker.
  So more than 16 run at once only if their data fits in `/dev/shm`. The price is that a sync there takes no time. The log's own tests, and smaller machines, still use a real disk, and so does `TMPDIR=/tmp scripts/test`.
- **cargo-nextest.** It would have to be built first. Sixty lines run cargo's test binaries side by side.

## Tests that failed on the way

**`test_at_the_limit_of_open_files_a_newcomer_takes_the_place_of_the_idlest`** opens 500 connections, and then demands that exactly the newest are still served.
Its producer is put out too, and librdkafka reconnects on a timer. If that happens during the count, the broker rightly closes the idlest connection, which is the next to be counted.
That left a hole in 1 of 8 runs, and in 3 of 8 with the count slowed down. With the producer brought back before the count, 48 of 48 runs had none.

**`test_a_client_survives_the_death_of_each_broker[java]`** once ended with the final offsets of two partitions, and none for the other two, whose shard had changed leader a second before.
Java commits `SubscriptionState.allConsumed`, which leaves out a partition whose position awaits validation by a new leader. That this was the cause is an inference. The test now lets it commit before it is closed, as it did for franz-go.

**`test_200_groups_replay_within_cold_memory_and_none_is_starved`** once read too little to tell, at a load average of 400. It is unchanged. Work that reads no real clock now runs only on idle cores, so that a run cannot starve itself like that.
