# A jump that a restart made count

**Found by** the independent testers of sealing and of leads.

**How it showed.** Every clock jumped a day ahead, and two brokers were restarted. Records that were seconds old expired, and a deleted topic was purged.
A single broker that started two days ahead, beside a bucket on the same machine, purged too.

**Cause.** A jump is told by the monotonic clock, which ends with the process. So a new process believed its first reading.

**Fix.** At version 6 a broker notes once a second, in the file `time` of its `data_dir`, how far its clock has come beyond doubt.
Its next process goes on from there, and doubts the rest for an hour, as it would a jump. It catches up sooner as far as most clocks have come, so a rolling restart delays nothing.
At every version, nothing expires while the bucket refuses the broker's time.

Asking only the bucket was the suggested cure. It leaves a jump of under 15 minutes, and a bucket that shares the wrong clock.
Expiring nothing in a process's first hour needs no file, but a broker that restarts every hour would never expire anything.

**Cost.** After a stop of most brokers, retention and purges are late by the length of that stop, for an hour. There is one more thread, and a write of 12 bytes each second that is not flushed.
A clock that is set back across a restart is doubted for the hour too, so records are dated by the old time meanwhile.
The file first held the earliest time in doubt. The independent tester of the change showed that a second start then believed a clock that was behind, so it holds the time without the jump.
A disk that is empty has no such file, so its broker believes its first reading. The simulator does not model the file.

**Tests.** `test_a_restart_does_not_make_a_jump_count`, `a_stop_is_doubted_for_an_hour_as_a_jump_is`, `a_stop_is_believed_as_far_as_most_clocks_have_come`.
