# A restore took a truncated object for present

The independent tester of backups found it.

**How it showed.** A backup had an empty data object. The restore named nothing, and readers stopped there for good.

**Cause.** It asked for the object's first byte, and took any answer but "not found" for yes.

**Fix.** It asks for the last byte, whose place the index has. That also serves the choice of revisions and of compacted prefixes.

**Cost.** None. Damage within an object is still found only by `weir verify`.

**Test.** `an_object_that_is_cut_short_is_taken_for_missing`.
