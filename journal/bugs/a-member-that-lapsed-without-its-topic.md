# A member that lapsed without its topic skipped the next one's first records

**Found by** the independent tester of groups. The cases of KafkaJS and of patterns were in the manual.

**How it showed.** A classic member of librdkafka ran all along while its topic was deleted, and created again 25 s later. At `latest` it skipped all 20 records that were written before it had joined again.

**Cause.** A group was given a new topic's start only if a member subscribed to the name just then. Once it has noticed the deletion, librdkafka stops being a member, and KafkaJS and members with a pattern join again without the name.

**Fix.** From cluster version 8, the offsets that go with a deleted topic note whether their group had members. When a classic member of such a group joins with that name, the group gets the new topic's start wherever it has no offset.
A group whose offsets in the new topic a client has deleted is left alone, and so is one that was stopped before the deletion.

| option | verdict |
|---|---|
| Give the start to every group that had offsets in the old topic. | It needs no new format. But a stopped group is promised Kafka's behaviour. |
| Answer OffsetFetch with the start, and store nothing. | The group would lose that place once the old topic is purged, or whenever it has no member. |

**Cost.** A group that is stopped on purpose after the deletion begins at the start too, unless it is deleted. Nothing is known once the old topic has been purged, which takes a day by default.

**Tests.** `a_group_whose_member_lapsed_while_its_topic_was_absent_begins_at_the_start_of_the_next`, and the one after it.
