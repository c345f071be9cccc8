# A move that an outage of the bucket catches

**How it shows.** The bucket fails after the catalog has taken a hand-over, and before it is archived. The partition refuses reads and writes until the bucket is back (P8). This is still open.

**Cause.** The source has stopped for good, and the target is told only once the hand-over is archived. Nobody knows whether the last PUT has landed, or will.
A revived catalog believes the archive. So whichever shard went on meanwhile, the revival could give the partition to the other, at offsets that have been used.

**What was considered.**

| cure | why it is not safe |
|---|---|
| Open the target at the commit. | If the PUT is lost with the catalog, the revival cancels the move. The source goes on at the same offset, and the target drops its records. |
| Give the partition back to the source after a while. | If the PUT has landed, the revival opens the target at the same offset, and the source drops its records. |
| Archive one more step first. | The last PUT before the target opens has the same doubt. |
| Open the target once every broker's copy of the catalog has the hand-over. | The copy that survives may be an old disk's. |

**What was tried.** Only the first, which is two lines. The target opened at offset 5, where the sealed history ended. A revival from a copy without the hand-over then gave the partition back to the source, with no hole,
and took it from the target. So that cure loses whatever the target has acknowledged, and was not kept. With the PUT landed, the same revival gave the partition to the target at 5, which is what rules out the second.
This was seen in the catalog's assignments, without shards. `a_partition_is_handed_over_once_at_its_sealed_end_and_its_history_reads_on` fails with that change, but 30 seeds that move partitions and revive the catalog did not.
The other two were only reasoned about. Nothing here shows that no cure exists.

**What a cure needs.** A revival must ask the shard that may have gone on, as it does for topics, and keep the other closed until it has the answer. That is easy while both shards live.
But disks that cost the catalog its majority often cost a shard its own. A revival of the source would have to put off its hole until the target has answered.
One of the target would have to give the hand-over back from the survivor's log, before the salvage is recorded. None of that was built: a mistake there loses records, where the bug costs time.

An outage of the catalog at that moment does the same, since the catalog must record that the hand-over is archived.

**Tests.** `test_a_partition_that_was_being_moved_takes_records_while_the_bucket_is_down` and `a_partition_that_was_being_moved_takes_records_while_the_catalog_is_down`, which are expected to fail.
