# The epoch of an offset that was found

**How it showed.** A librdkafka group that was set to a time read its replay to the end, and committed none of it.

**Cause.** ListOffsets gave the present leader's epoch with every offset. librdkafka orders positions by epoch first, so all that it read seemed to lie before its commit.

**Fix.** A search gives the epoch of the batch that it finds. The earliest offset comes with none, unless the partition is empty. Kafka knows that epoch, but here it would take a GET.

**Test.** `test_a_search_by_time_gives_the_epoch_of_the_record_that_it_finds`, and `an_offset_comes_with_the_epoch_of_its_record_or_with_none`. The simulator's oracle now checks the epoch too.

**Cost.** None.
