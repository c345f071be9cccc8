# A restore from a copy lost every group's offsets

**How it showed.** `weir restore --skip-missing` said of each shard that it "loses its groups' offsets", though a checkpoint that had them was in the bucket. Their consumers then began where `auto.offset.reset` says. There were two ways:

- `weir add-shards` was among what the restore gave up.
- The late seal was a shard's first since a revival or a restore. This came with [keeping later records](an-object-that-one-partition-lacked.md).

**Cause.** A stand-in passed over any checkpoint that sends groups on to a shard which the restored catalog lacks. A cluster keeps only its newest checkpoint, so none was left.
And once a seal was recorded in part, only checkpoints of that seal's log were looked for, and no longer the one before it.

**Fix.** The stand-in takes such a checkpoint's groups, and forgets its split. The shard then goes by the catalog's, as one does whose log has lost its own. No group ever moves, so only groups that began on the new shards are lost, and those are later than the restore's times.
The checkpoint that a shard had before its seals were recorded in part is a donor too.

**Tests.** `test_shards_that_were_added_since_a_late_object_cost_no_group_its_offsets` and `a_late_first_seal_after_a_disaster_costs_no_group_the_checkpoint_before_it`.

**Cost.** None. No format changes.
