# A first start on a full disk fixed tiny segments for good

**How it showed.** A new broker was started with 128 KiB free, and again with 2 GiB. Its segments were 64 KiB, and at 200 MB of log it [ran out of files](a-log-that-ran-out-of-files.md).

**Cause.** The size came from the free space, and was stored before the start had succeeded.

**Fix.** Segments are large enough that 1,024 hold the capacity, or the whole file system if that is smaller. A start that has no room for four of them stores no identity.

**Cost.** A first start with the default capacity on a large disk needs 250 MB free. With less, lower `log.capacity`.

**Test.** `test_a_first_start_on_a_full_disk_leaves_no_lasting_harm`.
