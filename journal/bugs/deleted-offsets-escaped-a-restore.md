# Deleted offsets that escaped a restore's fallback

**Found by** the independent auditor, and the testers of transactions and of operators' tools.

**How it showed.** A group or its input was deleted around a restore, and brought back. It skipped input whose output was lost, and the report did not name it.

**Cause.** A cut dropped the fallbacks of offsets that were not live, and a restore lowered only live ones. A group that was rewound also kept its older, higher fallback.

**Fix.** A fallback stays for as long as its offset can come back, is applied and reported there too, and only ever falls.

**Tests.** `an_offset_that_is_deleted_during_a_restore_falls_back_and_is_reported`, and `a_group_that_was_rewound_falls_back_to_where_it_began_again`.

**Cost.** A cut walks the deletions of each group that has such a fallback. It waits for cluster version 6.
