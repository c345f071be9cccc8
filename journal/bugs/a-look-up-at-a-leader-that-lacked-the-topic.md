# A look-up reached a leader that lacked the topic

The independent checker of the promises found it with seed 8121 of `scripts/chaos`, whose claim that refusals are retriable broke eight times.

**Cause.** A follower that stands in for its leader passes look-ups of offsets on to it. If that leader was cut from the catalog and lacked a new topic, it called the partition unknown, and the follower repeated that.
librdkafka takes error 3 from ListOffsets as a reason to apply `auto.offset.reset`. So a consumer that was assigned at the beginning went to the end, and skipped 280 and 232 records in two trials. Without a zone it skipped none.

**Fix.** The follower has routed the look-up by its own catalog, which has the partition. So it now answers error 6, and the client asks again. Once a topic is really gone, the follower's own catalog says so.
A produce that is passed on can still get error 3 there. Producers retry that.

**Without a zone.** The next checker found the same skip at the leader itself, which says error 3 for 1.4 s after a cut, until it doubts its catalog. A consumer that was assigned before the creation was answered skipped 372, 338 and 0 records, and 422 at `a3d1acb5`.
A client that names a leader epoch has had the partition in Metadata. So ListOffsets now gives it error 6 for a partition that this broker does not know, and its next Metadata settles the matter. Two trials then skipped nothing, and saw no error.
Waiting for the catalog at every unknown name would cover clients that name no epoch too, but would let any client write to the catalog's log at will. Those clients still get error 3 in that window.

**Test.** `test_a_consumer_in_its_zone_skips_nothing_of_a_topic_that_a_leader_has_not_heard_of` and `test_a_client_that_knows_an_epoch_is_not_told_that_its_partition_is_unknown` failed before.
