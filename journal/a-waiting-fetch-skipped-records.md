# A waiting fetch skipped sealed records

**How it showed.** The independent tester of the core found it. A fetch from offset 0 got offsets 90 to 149, with no error.

**Cause.** A partition's records were taken back to make room, but the cold read that continued them went on.

**Fix.** That read is dropped with the records. There is still no last check of offsets before a response is written.

**Test.** `test_a_fetch_skips_no_sealed_record_when_another_partition_takes_its_room`

**Cost.** That partition waits for the next fetch.
