# Objects that a restore from a copy still named

**How it showed.** After `weir restore --skip-missing`, readers stuck at an object that was not there, in two ways.

- The restore went back to before a topic's deletion, which it could read, and whose objects were gone.
- A late object held records with old dates, as in a backfill, behind newer ones. It passed for expired, and so stayed in the catalog for as long as those.

**Cause.** Log starts were raised only for topics that still existed at the end. And an extent was judged by its own date, though retention removes only from the front.

**Fix.** Such a topic comes back empty. An extent passes for expired only if all before it were about to expire too.

**Tests.** `going_back_to_before_a_topics_deletion_leaves_no_reader_stuck` and `old_records_behind_newer_ones_are_not_taken_for_expired`.

**Cost.** A search by time in the index, for each missing extent with an old date.
