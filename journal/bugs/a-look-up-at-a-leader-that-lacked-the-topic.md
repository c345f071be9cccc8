# A look-up in a zone reached a leader that lacked the topic

The independent checker of the promises found it with seed 8121 of `scripts/chaos`, whose claim that refusals are retriable broke eight times.

**Cause.** A follower that stands in for its leader passes look-ups of offsets on to it. If that leader was cut from the catalog and lacked a new topic, it called the partition unknown, and the follower repeated that.
librdkafka takes error 3 from ListOffsets as a reason to apply `auto.offset.reset`. So a consumer that was assigned at the beginning went to the end, and skipped 280 and 232 records in two trials. Without a zone it skipped none.

**Fix.** The follower has routed the look-up by its own catalog, which has the partition. So it now answers error 6, and the client asks again. Once a topic is really gone, the follower's own catalog says so.
A produce that is passed on can still get error 3 there. Producers retry that.

**Test.** `test_a_consumer_in_its_zone_skips_nothing_of_a_topic_that_a_leader_has_not_heard_of` failed before.
