# `weir read-out` passed over a damaged last write in silence

**Who found it.** An independent tester of that command.

**How it showed.** After a reboot, one bit of the disk's last write was flipped. The command left out an acknowledged record, and exited with 0.

**Cause.** Only the mark tells a damaged last write from a torn one, and a reboot takes the mark. A broker takes such a write for torn, and asks its peers before it votes. The command did the same, and has no peers.
It also ignored a log that was known to have lost writes.

**Fix.** It prints what it can, and then fails if there is any sign of a later write that no mark shows to be torn.

**Test.** `test_reading_out_fails_if_the_last_write_is_damaged_and_the_mark_is_gone`.

**Cost.** It fails for a write that a power cut really tore, too. A last write that has left no trace at all cannot be noticed.

The independent tester of the operator's tools found the same for a newest segment that is truncated or missing. That log is known to have lost writes, so this fix covers it.
