# A deletion that only a snapshot showed

**How it showed.** A copy of the bucket lacked the segment that deleted old records, and a later seal's object. It had the snapshot after both. `weir restore --skip-missing` went back, and readers stuck at the deleted objects.

**Cause.** What had been deleted was judged by the earlier snapshot and the segments that had arrived.

**Fix.** It is judged by the newest snapshot and the segments after that.

**Test.** `going_back_heeds_a_deletion_that_only_a_snapshot_shows`. Of 6,000 random copies, 33 left a reader stuck before, and 11 after, all at [deleted records](a-gap-that-hid-a-late-object.md).

**Cost.** None.
