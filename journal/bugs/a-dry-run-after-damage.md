# A revival's dry run counted records behind the damage

**Who found it.** The independent tester of disks.

**How it showed.** It said that 5.1 MB would be kept, and 100 kB were.

**Cause.** A replica reports all that it has applied, and a revival ends before the damaged entry.

**Fix.** For a damaged survivor the dry run gives no size, since only the salvage finds that out. It names the last entry that is kept.

**Cost.** Nothing.

**Tests.** `test_no_record_is_acknowledged_behind_an_entry_that_neither_a_disk_nor_the_leaders_memory_has`.
