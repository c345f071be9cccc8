# A restored partition that its shard's checkpoint lacks looks empty

**How it shows.** It was found by reading, and then by a test. A restored cluster gave 0 as the latest offset of a partition that had one sealed record.
Once it was resumed, the partition went on beyond the hole, as the others did.

**Cause.** A shard drops a deleted topic's partitions before the deletion is archived. If the catalog is revived without that deletion, the shard gives it back, one topic at a time, and goes on sealing meanwhile.
So an archive can end at a seal whose checkpoint lacks a partition that the catalog still has. A restored catalog is given nothing back, and the shard begins that partition anew.

**What it takes.** A revival of the catalog that lost a topic's deletion, and then a restore from an archive, or a copy, that ends in the moment before that deletion is given back. Only topics that had been deleted are affected.

**Fix.** Until a restored cluster takes records, a leader that assigns itself a partition which its ledger lacks gives the sealed end as its floor.
A shard could instead seal nothing while it has changes to give back, but that would put a new wait into the way by which a full log drains.

**Test.** `a_partition_that_its_shards_checkpoint_lacks_is_restored_to_its_sealed_end`.

**Cost.** None. Every build applies a floor alike, so it needs no cluster version.
