# Readers stick at old records whose deletion overtook its segment

**This is still open.**

**How it showed.** A copy of the bucket got the deletion of a partition's five oldest objects, but not the segment that raised its start. They were older than the last snapshot but one, so `--skip-missing` did not look for them, and readers stuck there.

**What was tried.** The restore looked for each partition's first object, and raised its start for as long as that was missing. The test then passed.
But where the same five had been removed by mistake, and were put back after the restore, three of eight records could be read, and not all as before. `weir verify` names only what lies above a start, so nobody would learn what to put back. It was not kept.

**Why no start can be right.** The two buckets are alike to the byte. One needs a start of 5, and the other one of 0. A start of 0 makes readers wait until the operator repeats the deletion. A start of 5 loses records for good.

To delete objects only a quarter of an hour after their segment would make it rarer, but S3 bounds no object's lag. That was not built.

[Recent objects that are missing become holes](an-object-that-one-partition-lacked.md). The same for older ones was reasoned about, and not built. Deletions arrive in any order, so the restore would have to list the whole history, which takes 25 to 40 minutes at 2.3 PB.
And retention raises a start past a hole at once, so objects that were removed by mistake would be lost for good, where readers now wait until they are put back.

**A second attempt: ask the operator.** `--skip-missing` listed the whole history as `weir verify` does. If an old object was missing it refused, and named it and what its deletion would take. The operator then chose `--old-missing=delete`, which raised each partition's start past its last missing object, or `=wait`, which is what happens now.
No reader stuck after `delete`, and the other tests of restores from a copy passed. It was not kept:

- `delete` destroyed records that the copy had, and one choice held for all partitions. With two objects of one topic deleted on purpose and the sixth of another's eight missing by mistake, it also deleted the five before that one. With one old index object missing and every data object there, it deleted 27 of 33. The refusal gave those offsets, but could not say which objects had been deleted on purpose. Now such records stay.
- Every restore from a copy would wait for the listing, and the guide asks for a dry run first: 50 to 80 minutes at 2.3 PB by the figure above, before anything is served. Now `weir verify` does that listing while the restored cluster serves, and the records can be deleted one partition at a time.
- It judged the listing by a catalog that was read before it. Where the old cluster still ran and deleted four objects between the two, it named all four as missing from a sound bucket. And any segment that arrives during the listing fails the claim.
- The test passed only once it was changed to make the operator's choice.

**That does not show that no fix exists.** It rules out only a silent choice of start. This has not been tried: the restore keeps the extents of such objects in the index, but marks them. A reader steps over a marked extent while its object is absent, and reads it once it is back.
That needs a new field, and retention must not pass such an extent early. A consumer would also pass over records that are about to be put back.

**Tests.** `no_reader_sticks_at_old_records_whose_deletion_overtook_its_segment` is expected to fail. `the_oldest_objects_can_be_put_back_after_a_restore_from_a_copy` holds the other side.
