# A classic member's quiet partition lost its place through an undeletion

**Found by** the independent tester of clients.

**How it showed.** KafkaJS on `latest` ran while its topic was deleted for 45 s. In a partition where it had never committed, it skipped up to 46 of the 150 records that followed the undeletion.

**Cause.** KafkaJS restarts by itself while its topic is gone, and was then told "no offset". The coordinator [kept places](a-quiet-partition-through-an-undeletion.md) only for KIP-848 members.

**Fix.** One step, before any member's request is carried out, keeps places for both protocols. A classic group is looked at once after each change of the topics.
Every partition that it holds in a topic that is deleted, or has come back since it was assigned, gets its log start if it has no offset.
If there is no room for that, the group notes so in its metadata, which takes none, and is told the log start all the same. That note is logged from cluster version 6.

**Tests.** `a_classic_group_that_has_no_room_for_its_places_reads_an_undeleted_topic_from_the_start`, `a_classic_member_that_starts_over_for_a_deletion_has_an_offset_in_the_topic_that_is_back`.

**Cost.** At its next rebalance the group reads such a partition from its start, unless it has committed there by then.
