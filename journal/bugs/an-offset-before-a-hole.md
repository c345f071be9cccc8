# A caught-up group lost its offset after a disaster

**How it showed.** A group had read all of a quiet partition. After a restore or a revival, 50 records were written. The group's offset became -1, and it read none of them.

**Cause.** With no record left before the hole, retention moved the start over it. The offset then lay below the start, and was dropped, though a fetch from it steps over the hole.

**Fix and cost.** [No offset is dropped for lying below the start](an-offset-below-the-start.md).

**Test.** `test_retention_does_not_take_a_group_past_records_that_are_kept`.
