# Huge pages and a small log

**How it showed.** `test_a_log_full_of_single_records_takes_bounded_memory_and_can_be_read` failed now and then. A leader with a log of 64 MiB
grew by 106 MB, where the test allows 100, and [once before](../chaos.md) by 116.

**Cause.** Huge pages, as in [a replay](../replays-in-a-crowd.md): each that the allocator has touched counts in full. With them, 19 more runs grew by 63 to 99 MB,
on the last commit of cluster version 3 as on this one. With the allocator told to do without them, six grew by 51 to 68.

**Fix.** A broker whose `log.capacity` is below 256 MiB does without huge pages, as one with so little `cold.memory` did already.

**Test.** That test, unchanged. Without the fix it fails only rarely.

**Cost.** Such a broker takes more page faults, which was not measured. Nothing changes at the default capacity of 64 GB.
