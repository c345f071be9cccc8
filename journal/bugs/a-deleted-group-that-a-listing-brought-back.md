# A first commit's listing brought a deleted group back

**Found by** the independent tester of the record of requests.

**How it showed.** A group was deleted just after its first commit in a transaction. After a restore it existed again, at the log start, so an application at `latest` read its input's whole history.

**Cause.** The deletion waits for its shard's seal, but [the catalog's listing](../a-groups-first-commit.md) is forgotten later. A listing that outlives its log gave a start wherever its group had no offset.

**Fix.** A shard keeps deleted offsets for a day, with the catalog's version at their deletion. A listing gives no start where such a deletion came after it. A deletion also closes its group's listings, so a later first commit makes a newer one.
To hold the deletion's answer until the listing is forgotten would have cost another request of the bucket.

**Cost.** A first commit that follows a deletion waits for its listing anew. If the deletion has been purged too, the group still gets the start, which skips nothing.

**Test.** `test_a_group_that_was_deleted_just_after_its_first_commit_gets_a_start_only_if_it_has_lost_another`.
