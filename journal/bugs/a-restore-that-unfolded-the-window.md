# A restore unfolded the index of the whole backup window

**Who found it.** The independent tester of aging.

**How it showed.** A copy lacked the window's first range. The restored broker had 512 MiB of `memory`, and took 940 MiB. One index object then had 26 MB, where the others had 2.8.

**Cause.** The restore unfolded every root after the first that had lost something, because only a run of 64 roots of one level was ever folded, and a few ranges between index objects would have stayed for good.
Regrouped ranges unfold into one large root, and the next fold took 64 of those at once.

**Fix.** Only the index objects above something lost are unfolded. Roots that lie before a higher one are folded however few they are, and regrouping waits for that instead of passing them.
A fold is also [bounded by its rows](memory-with-many-partitions.md), whatever the number of partitions.

**What it meets.** An older build that leads the catalog leaves those few roots as they are, and reads them as usual. No format changed.

**What is left.** `weir restore` itself still reads all the window's index to look for missing objects.

**Tests.** `a_restore_leaves_folded_what_is_whole_after_a_range_that_the_copy_lacks` and `roots_that_lie_before_a_higher_one_are_folded_however_few_they_are`.
