# A trim past a trailing marker was not held back

**Found by** the independent tester of groups.

**How it showed.** Three records were written in a transaction, so their partition ended at 4. A copier committed 3, and trimmed to 4 at once. After a restore neither the input nor the output had them.

**Cause.** A trim was held only for a group that had reached the new start, so that an operator could trim past one that lags. A group that has read everything is still behind a marker, or behind aborted records.

**Fix.** A trim spares all that a group may have to read again, wherever the group is. For a group below the trim, the shard's leader notes how far that had come, and lets the trim through once that much is safe.

| option | verdict |
|---|---|
| Look whether only markers and aborted records lie between. | The group's shard would have to read another shard's records, or the bucket. |
| Hold every trim at the group's safe offset, with no memory. | A copier with a backlog of hours would hold an erasure for as long. |

**Cost.** A trim past an exactly-once group that is still copying gets REQUEST_TIMED_OUT for about three seals. What the group copies below the trim after it was first asked for is not protected.

**Test.** `a_trim_past_a_group_waits_for_what_that_has_copied_but_not_for_its_backlog`.
