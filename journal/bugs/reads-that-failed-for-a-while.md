# Reads that failed for a while destroyed records

**How it showed.** Reads of the disk failed for two seconds, while writes worked. After a restart, ten records of a quiet shard were zeros, and so was the catalog.

**Cause.** A block that cannot be read comes as zeros. Relocation copied those, and the segment with the good bytes was used again.

**Fix.** Relocation stops at bytes that it cannot read. The segment is then out of use, and does not count as room, until they can be read, are repaired from a peer, or are truncated.
It tries again after a second, after twice as long each time, and after every repair. Likewise, a start that cannot find some bytes keeps every segment that it could not read all of.

**Tests.** `test_reads_that_fail_for_a_while_destroy_nothing`, and `crates/storage/wal/tests/log/unreadable.rs`. The simulator has the fault, on one disk or on all (`--failing-reads`).

**Cost.** Availability: a log that is nearly full, and has unreadable bytes in many segments, may run out of room before they are repaired. The broker then [waits for a minute](no-room-while-reads-failed.md), ends, and says why.

**The same at a start.** Reads that failed for a moment, while a start looked for the newest write, hid the end of the log, or all of a young one. By the time that the start looked for bad sectors there were none,
so it went on from an earlier write, and wrote over the rest. A start now reads a segment until it reads whole or the same blocks fail twice running, and gives up after five tries.
That doubles the time that a start spends on sectors that are bad for good. `reads_that_fail_for_a_moment_of_a_start_do_not_hide_the_end_of_the_log` shows it.
