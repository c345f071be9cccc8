# librdkafka skipped records after it was told to wait for their offset

**How it showed.** It was read in librdkafka's source, in the search for [another bug](offsets-from-a-former-coordinator.md), and then staged. A consumer with `auto.offset.reset=latest` was given four partitions in turn,
while its coordinator was behind the catalog. Each had a committed offset. It read 25 of 100 records, and reported no error.

**Cause.** [An earlier fix](offsets-from-a-coordinator-that-is-behind.md) answers UNSTABLE_OFFSET_COMMIT, with the offset -1. If librdkafka's assignment has changed since it asked, it does not repeat the request.
It puts the partition back among those to start, with the offset of the answer, and -1 there means that the group has none. That fix's test had no commits and reset to the earliest, so it could not tell.

**Fix.** The answer has the offset -1000, which is librdkafka's `RD_KAFKA_OFFSET_STORED`. A partition that starts from there asks its coordinator. Only a client that names itself as librdkafka gets it.
One that reads uncommitted now gets it too, beside the group's 14.

**Tests.** `test_librdkafka_skips_no_record_for_having_been_told_to_wait`, `librdkafka_is_told_to_ask_again_by_an_offset_that_is_not_taken_for_none`.
`test_librdkafka_reads_all_if_its_assignment_changes_while_it_asks_a_former_coordinator[resume]` failed four times of four with the offset -1.

**Cost.** It leans on a constant of librdkafka's public header, and on that library taking an answer's offset as it is. The tests use 2.16. Under a dozen changes of coordinator, 2.0.2 skipped nothing with `poll` either.
