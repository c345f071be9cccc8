# A move that an outage of the bucket catches

**How it shows.** The bucket fails after the catalog has taken a hand-over, and before it is archived. The partition refuses reads and writes until the bucket is back (P8). Cluster version 5 has [a cure](#the-cure).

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

**Tests.** `test_a_partition_that_was_being_moved_takes_records_while_the_bucket_is_down` and `a_partition_that_was_being_moved_takes_records_while_the_catalog_is_down`, which pass since the cure.

## The cure

The plan was for the two shards to hand the partition to each other, with the catalog only recording it. That needs a way between shards for producers, and heartbeats that name owners. It was not built.
Instead the first cure above was made safe: the target opens at the commit, and a revived catalog asks the target. Routing and the way of the producers stay as they were. [The design](../../crates/core/shard-machine/README.md#moving-a-partition) has the steps.

These simpler versions failed on paper:

| version | what goes wrong |
|---|---|
| The source repeats its hand-over to the revived catalog. | If the source is lost too, its hole covers the target's records. |
| The target gives the hand-over back at once. | The producers and open transactions are then only in its log. A second disaster would turn retries into duplicates. |
| The source goes on as soon as the target says no. | A second revival loses that answer, and a stale survivor of the target says yes. |
| Every move opens at once. | Two lost shards with moves in both directions each wait for the other's revival. |

**The model** has 16,981 states, and finds a flaw without any one of its eight rules.

**The simulator** got `--wild hand-overs`. Its first thousand seeds passed and proved little: the bucket's trap did not decode the segments, so nearly every hand-over was archived. Planted bugs showed that.
With the trap mended, 100 seeds give 300 hand-overs back. They found one bug: a partition that changed shards while its topic was deleted was counted as a live one.

| planted bug | seeds of 100 that failed with the broken trap | seeds of 32 with the mended one |
|---|---|---|
| The revived catalog doubts no move. | 1 | 26 |
| The target adopts the assignment that lacks the partition. | 0 | 15 |
| The target's survivor gives nothing back. | 1 | 18 |
| A lost target leaves no hole. | 0 | 0 |

The last is left to the model, and to `a_partition_that_comes_back_from_a_lost_target_reuses_no_offset_or_epoch`. No test aims at a revival while the target still awaits chunks of producers.

**What is left.** A catalog that fails between the source's last seal and the hand-over still holds the partition, and only the plan above would cure that. A move that closes a ring still waits for the bucket.
After the catalog's revival, a target with a lost hand-over learns of no new topic until it has sealed once.
