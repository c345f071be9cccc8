# librdkafka left partitions unread at a coordinator that was behind

**How it showed.** While a coordinator was cut off from the catalog, a librdkafka consumer reported "Failed to fetch committed offsets", and never read those partitions.

**Cause.** A coordinator whose copy of the catalog is older than its log answered every OffsetFetch with 14. librdkafka repeats that only while its assignment stays the same.

**Fix.** Offsets of topics that both the copy and the log know are given at once: such a name means the same topic in both. For any other the client must still wait,
and librdkafka is told so by UNSTABLE_OFFSET_COMMIT on each partition, after which it asks again. Other clients still get 14, since Java's admin client would leave such a partition out of its result.

**Tests.** `test_librdkafka_outlasts_a_coordinator_whose_catalog_is_behind`, `librdkafka_is_told_to_wait_for_offsets_in_the_way_that_it_always_repeats`.

The first also showed that librdkafka [drops a coordinator that another broker does not know](a-coordinator-that-others-do-not-know.md).

**What was left,** and is [now fixed](librdkafka-and-error-14.md). With `isolation.level=read_uncommitted` librdkafka's request is like its admin client's, so for a topic that the copy lacks its application can still see 14, though [it then asks again](an-unstable-offset-taken-for-none.md).
