# A broker acknowledged records into deleted files

**How it showed.** The files of three running brokers were deleted in turn, each time after the status had said that all was well. After a restart, none of 1,000 records was left.

**Cause.** Segments are opened once. A deleted file takes writes and reads back, so nothing noticed. The simulator hid it, since its removed files read as zeros.

**Fix.** Between a write and its acknowledgement, the log checks that the segment's name leads to the open inode, and that the identity is there. It goes through the other files in the background, 256 a second.
A deleted file is copied back from its handle. To end the broker would be simpler, but would destroy the last copies if a script had deleted them on every broker.
The broker does end if the directory is gone, or if something else has taken its place or a segment's.

**Tests.** `tests/cluster_faults/test_failing_disks.py` and `crates/storage/wal/tests/log/deleted_files.rs`. The simulated disk now keeps a removed file's bytes for its handles.

**Cost.** Three `stat` calls for each write; not measured. The broker writes nothing else while it copies.

**Two faults in the first fix.** The copy had its full size from the outset. So after a power cut in the middle it passed for a segment whose last writes were never made, and a replica that lacked acknowledged entries
did not know. The copy now stays short until its last block: `a_copy_that_a_power_cut_left_unfinished_does_not_pass_for_a_whole_log`.
And on a full disk, which is where people delete logs, the broker ended and took the files with it. It now waits for room, acknowledges nothing meanwhile, and says so in its log:
`files_that_are_deleted_from_a_full_disk_are_kept_until_there_is_room_for_them`.

**Two more, in the copy.** It was lengthened by its name. If somebody had deleted it meanwhile, as one who repeats an `rm` would, that made a blank file, for which the log gave up the only handle to its bytes.
The log now compares the two inodes, and copies again: `a_copy_that_is_deleted_while_it_is_made_is_made_again`.
And a block whose read failed once was copied as zeros. It is now [read until that succeeds](deleted-files-that-could-not-be-read.md): `reads_that_fail_for_a_moment_leave_no_holes_in_a_copy`.
