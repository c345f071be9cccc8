# A survivor that crashed in its revival, and dropped the last catalog

**How it showed.** The survivor died in the write that begins the revived catalog, and was restarted twice. No broker had a catalog any more, and only a restore was left.

**Cause.** It announced the new incarnation before that write. Its peers repeated the number, and the next process dropped its log on hearing it.

**Fix.** Neither heartbeats nor Raft messages name the new incarnation until its first entry is committed. The log also puts the new checkpoint before it lets go of the old log, since a large one takes several writes.

**Test.** `test_a_survivor_that_crashes_while_it_revives_the_catalog_can_revive_it_again`, and `a_crash_while_a_log_is_swapped_for_another_leaves_one_of_the_two`.

**Cost.** None in speed or format. For a moment the disk holds both catalogs.
