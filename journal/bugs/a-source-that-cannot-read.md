# An empty disk copied only from a voter that could not read

**Found by** the independent tester of disks.

**How it showed.** A broker on a new disk never caught up while the voter with the highest id failed its reads.

**Cause.** Each round chose the same source.

**Fix.** A source that gave nothing is passed over until the other voters of that term have been tried. The target stays the best log's end, and a source serves only a target that it holds, so the choice cannot affect safety.

**Test.** `a_source_that_gives_nothing_is_passed_over_until_the_others_have_been_tried`.

**Cost.** None.
