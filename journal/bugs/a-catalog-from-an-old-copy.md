# A catalog that was borrowed from an old copy of the bucket

**How it showed.** A broker whose catalog was damaged was started on an old copy of its bucket, and `weir revive --catalog` went through. Records that had been acknowledged since the copy was made could not be read, even with the right bucket back.

**Cause.** A revival checks that the archive has all that the survivor knows to be archived. With a borrowed catalog, that compared the archive with itself.

**Fix.** The disk's shard logs are asked instead. Each knows how far it is sealed, its incarnation, and the newest topic whose creation was archived. An archive that lacks any of those is not borrowed, and the status says why.

**Test.** `test_a_catalog_is_not_revived_from_an_old_copy_of_the_bucket`.

**Cost.** None. A copy so recent that it lacks none of those still passes.
