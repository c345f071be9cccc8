# A second producer's offset left its group past the first one's lost output

**Who found it.** The independent tester of the record.

**How it showed.** One consumer copied with two producers in turn. The first one's shard was lost while its commit was ending, and the second committed a higher offset. After the revival the group stayed there.

**Cause.** A group learns where a transaction wrote from its marker, which waits for the partitions. The disaster only dropped the first offset, which lowered nothing.

**Fix.** A disaster takes back a group that is past a pending offset, and drops a pending offset that is above another.
An offset that was overtaken before its marker came takes the earlier fallback for its own. To hold the second marker back instead would have let one lost shard stop a whole pool.

**Cost.** Such a group repeats input even if the first transaction's records were kept.

**Test.** `a_later_producers_commit_does_not_leave_the_group_past_an_earlier_ones_lost_output`.
