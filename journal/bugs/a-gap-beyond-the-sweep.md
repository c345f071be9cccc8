# A reader skipped released records, where it should have been refused

**How it showed.** The simulator's seed 398 failed with "a read of 1/0 skips from 44 to 56", once another change had altered what it draws.

**Cause.** The catalog's log start was 108, but the shard had not applied that yet, and still served from 38. The sweep had to wait at 38, for an object that it shared with another topic.
It recorded that it had reached only 38, but it still had the catalog forget two later ranges in which nothing was left. A lookup takes any gap above the swept offset for a hole, so it went on at 56.
No record that was to be kept was lost. But a consumer missed the OFFSET_OUT_OF_RANGE that says that retention has overtaken it.

**Fix.** A sweep that is held back forgets no root beyond that offset. It still deletes those roots' objects, so erasure takes no longer, and a read of one fails until the shard knows its start.
To walk the index again within the new bounds would also have closed the gap, but whole objects would then have waited for the shared one.

**Test.** `a_lookup_skips_no_released_range_while_the_sweep_waits_at_a_shared_object_before_it` fails without the fix.
