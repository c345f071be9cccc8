# A waiting fetch skipped sealed records

**How it showed.** The independent tester of the core found it. A fetch from offset 0 got offsets 90 to 149, with no error.

**Cause.** A partition's records were taken back to make room, but the cold read that continued them went on.

**Fix.** That read is dropped with the records. Before a response is written, each partition's batches are also held against the offset that was asked for and against each other. A mismatch is withheld and counted.

**Test.** `test_a_fetch_skips_no_sealed_record_when_another_partition_takes_its_room`, and `records_that_do_not_continue_the_offset_that_was_asked_for_are_withheld_and_counted`. No randomized check had mixed large minimums with slow cold reads. `every_response_continues_the_offsets_that_were_asked_for_and_none_has_to_be_withheld` does, and `scripts/plant` has the bug as `fetch-continues-records-that-it-took-back`.

**Cost.** That partition waits for the next fetch. The check reads the header of every batch that is sent.
