# An object that one partition lacked cost every topic its newer records

**How it showed.** A copy of the bucket got the deletion of four of a partition's objects, but neither that of its first nor their segment. After `weir restore --skip-missing`, another topic had one of its eight records, though all had arrived.

**Cause.** [Such objects look late](a-gap-that-hid-a-late-object.md), and the whole catalog went back to before the first.

**The first fix.** It need not be known whether they are late or deleted. The catalog goes back as before, and then records the seals that it gave up, as far as the first segment that is missing. Of each it takes only the extents that are there, and that go on where their partition ends. So every partition is still a prefix of what it was.
A shard's time stays that of its last whole seal. Only the restore's snapshot holds the result, so no format changes.

**Tests.** `deletions_that_arrive_out_of_order_and_early_cost_no_other_topic_a_record`, `each_partition_keeps_all_but_its_own_late_objects_and_the_cluster_goes_on` and `test_an_object_that_one_topic_lacks_costs_another_no_record`.

**Cost.** Every shard with such a seal gets a stand-in for its checkpoint, which at first [forgot its producers](a-retry-after-a-stand-in.md). Its groups' offsets may then lie beyond the end of a partition that lacks an object, as with any stand-in. Partitions no longer end at about the same moment, and the times that the restore gives understate most of them. One byte of each later object is asked for.
If `weir upgrade finish` is among what is given up, the cluster comes back at the earlier version, but with records that were sealed after it. So it still cannot be rolled back: a build of version 1 cannot read those, and says so in `weir verify`.

**What that left.** The partition itself gave up its newer records. To keep them it would have to begin after the missing objects.
But the very same copy comes about if they are late, and that would then throw away its whole history: `late_objects_cost_no_record_before_them_and_leave_no_reader_stuck`.

**Two cures were built, and at first neither was kept.** Both kept those records, with no change of format. In each, objects were taken from the middle of a partition of eight records.

| | a hole among the sealed extents | the missing extents stay in the index |
|---|---|---|
| librdkafka, without offsets 2 to 4 | read 0, 1, 5, 6 and 7, with no error | read 0 and 1, and waited |
| `weir status` | said nothing of it | named the object |
| `weir verify` | found nothing wrong | named the object, and failed |
| the objects are put back | They are orphans. | All eight are read. |
| folds and sweeps | sound | sound, once they were back |
| other tests of restores that failed | 3 | 9 |

The hole needs no change to readers or the index: they step over it as over any other. That is its fault. What comes back is no longer a prefix, and nothing says so.
A partition that ends early can be mended by sending again from its last record, which the latest offset shows (P2). With the hole, the latest offset was 8, so whoever did that would lose 2 to 4 for good. To send all again from the shard's time would store 5 to 7 twice, and first before 2 to 4.
It also breaks P3, by which offsets rise by one but for a disaster's hole of 2³². And it would do so in the common case, of an object that is merely late, to help in the rare one.

The other loses nothing and hides nothing. But an object that was late when the region was lost never comes, so every reader of that partition waits at it for good. The ways out are to move each group past it by hand, or to delete the partition's whole history before it.
That [has been a bug before](objects-that-a-restore-still-named.md). The two kinds of copy are alike to the byte, so no rule can choose for each.

The catalog's other changes since were given up too, new topics among them.

**Fix.** The hole was chosen after all, and its fault, which was silence, was mended. To give up records that had arrived is a loss for good. Records that are sent again out of order are not.

- A missing object no longer stops the replay. Only a missing segment does. So the catalog keeps all its changes.
- The restore then takes each recent object that is missing out of the index, and never asks whether it is late or deleted (`archive/late_objects.rs`). For that, the shard's recent folds are undone, and maintenance makes them again. So a late index object costs nothing.
- Its offsets become a hole (`catalog/archive/lost_records.rs`). If they are the partition's last, it ends before them, so the latest offset still says where its records end.
- The shard's time goes back to before that seal, so whoever sends again from there loses nothing.
- A producer's row can now have a lost batch before one that is kept. At first that took the later ones back too, and their retries were stored twice. The lost one now gets a fingerprint that no batch has.
- `weir restore` names each object, with `--dry-run` too. It and `weir verify` name each such hole until its offsets are released. They know it by its width, so no format changes.

**Tests.** `deletions_that_arrive_early_do_not_cost_their_own_partition_its_newer_records`, `crates/storage/archive/tests/archive/late_objects.rs` and `tests/recovery/test_holes_of_a_copy.py`.

**Cost.** After `--skip-missing` a partition may be no prefix of what it was, and have holes narrower than 2³². A consumer is not told of those, as of no other. An object that arrives after the restore is an orphan.
A deletion that overtakes its segment sets its shard's time back, and is reported, as if records were lost. In `--json`, `missing_objects` and `skipped` replace `shortened_partitions`.
A missing segment still costs all that follows it. So does the snapshot of an earlier such restore, from the first segment that does not follow without it.
