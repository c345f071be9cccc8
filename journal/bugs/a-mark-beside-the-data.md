# A mark beside the data was rolled back with it

**How it showed.** `log.mark_dir` lay beside `data_dir`, on one volume. That was put back to a snapshot without a reboot. The old disk passed for current, and gave out offsets again.

**Cause.** [The earlier fix](a-mark-on-the-disk.md) tied a mark on a disk to the kernel's boot, and a rollback within that boot left no trace.

**Fix.** A mark that is not in memory, or is on the log's own file system, has a *witness* in `/dev/shm`: its length and checksum. One that the witness does not name is erased.
The witness takes the next name before the mark is stored, and gives up the last one afterwards, so a crash at any point keeps the proof.
To refuse such a folder would be simpler, but would stop brokers at an upgrade.

**Tests.** `test_a_disk_that_is_rolled_back_with_a_mark_dir_beside_its_data_dir_loses_no_record`, `a_mark_that_was_rolled_back_with_its_log_proves_nothing`.

**Cost.** None with the default. With such a folder, two more small writes to memory for each write of the log, and a page in `/dev/shm`, which a later broker removes once the mark is gone.
Where `/dev/shm` does not outlive the process, every start is then a rejoin. A mark that an older build left is believed once.
