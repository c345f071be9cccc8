# A broker acknowledged records into deleted files

**How it showed.** The files of three running brokers were deleted in turn, each time after the status had said that all was well. After a restart, none of 1,000 records was left.

**Cause.** Segments are opened once. A deleted file takes writes and reads back, so nothing noticed. The simulator hid it, since its removed files read as zeros.

**Fix.** Between a write and its acknowledgement, the log checks that the segment's name leads to the open inode, and that the identity is there. It goes through the other files in the background, 256 a second.
A deleted file is copied back from its handle. To end the broker would be simpler, but would destroy the last copies if a script had deleted them on every broker.
The broker does end if the directory is gone, if something else has taken its place or a segment's, or if the disk has no room for the copy.

**Tests.** `tests/cluster_faults/test_deleted_log_files.py` and `crates/storage/wal/tests/log/deleted_files.rs`. The simulated disk now keeps a removed file's bytes for its handles.

**Cost.** Three `stat` calls for each write; not measured. The broker writes nothing else while it copies.
