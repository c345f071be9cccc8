# A broker that was behind took a shard while the catalog was down

**How it showed.** A broker missed one seal, and came back while the catalog had no majority. It was handed its shard, whose groups then got 14 for good. It also acknowledged a commit under a deleted topic's id.

**Cause.** When neither broker reached the catalog, the lead went home whatever their copies. Commits were not compared with the topics that the shard's own log knew.

**Fix.** Without the catalog, a lead goes home only to a copy that is as new. A leader whose copy is older than its log, or lacks users or ACLs, hands over to the replica with the newest.
A commit for a topic that the log knows to be deleted, and the copy does not, is refused retriably.

**Tests.** `test_groups_carry_on_without_the_catalog_when_a_broker_comes_back`, `test_a_commit_is_not_stored_for_a_deleted_topic_of_the_same_name`.

**Cost.** Leads may stay uneven until the catalog is back.
