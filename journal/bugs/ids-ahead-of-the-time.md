# Two restores from like copies gave out the same ids, if those were ahead of the time

**How it showed.** A cluster had once been restored with `--skip-missing`. Later it was restored from a copy again, and hours after that from a copy with no trace of this. Both gave out the very same producer ids and topic ids (P3).
And where only the first of two such restores gave up segments, the second went on at lower ids, though it came an hour later.

**Cause.** [Ids go on from the time](a-copy-older-than-a-revival.md), unless they are beyond it. A restore from a copy then skips as for eight disasters, which is 400 days of producer ids and 12 days of topic ids. For that long the time moved nothing.
What the segments that were given up may have used was also skipped on top of the time, though only an earlier restore among them can have gone on from there. That is nine hours of producer ids for each missing one.

**Fix.** The claim first adds to each kind of id the time's count, modulo one disaster's skip (`stagger_ids_by_time`). So two restores differ by the time between them wherever the ids are, and none uses more than one skip for it.
Segments that are given up are skipped on top of the time only if a restore is among them, and each such restore counts for one skip more.

**Tests.** `nor_are_the_ids_of_a_cluster_that_was_itself_restored_from_a_copy`, `ids_rise_though_the_first_restore_gave_up_segments`, `a_restore_that_is_given_up_leaves_the_next_its_whole_margin_of_ids`.

**Cost.** No new field, but a claim from a copy is replayed differently, from cluster version 4. A partition that is added to an older topic uses up one more incarnation of leader epochs for each restore that was given up.

**Still open.** The count wraps every 50 days for producer ids, and every 37 hours for topic ids. Ids that were ahead of the time are then lower in the second restore, by nearly a whole skip unless about that long lay between the two.
They are used again only after the second cluster has given out so many. To add the whole count would use up the topic ids in four restores with a wrong clock.

A restore that is run twice skips seven disasters more, which is two hours of offsets. The second run cannot leave them out: the copy may lack just the resumption of the first. A third with no trace of either is given the same objects whether there was one run or two.
`offsets_rise_though_the_first_restore_was_run_twice` is expected to fail.

Two cures were built. Each made that test pass, and gave out the very same offsets twice in a case that is safe now.

| the second run skips | offsets are used again if the copy lacks | test that failed |
|---|---|---|
| nothing more | the first run's resumption | `nor_if_the_copy_lacks_only_the_resumption_of_an_earlier_copy` |
| one disaster more | that, and one revival | `nor_have_revivals_after_a_restore_of_which_only_the_resumption_is_missing` |

The second run could also refuse to resume until the clock had caught up. That would be safe, but every restore that was interrupted after its claim would take no records for two hours. It was not built.
