# A revival moved records that every disk had

**How it showed.** The independent tester of flaky tests found it. Records reappeared beyond the hole, which now and then failed a test.

**Cause.** A restart of all brokers forgets the last commits.

**Fix.** What all of three or more voters hold counts as committed.

**Test.** `test_records_that_every_disk_has_keep_their_offsets_when_a_later_entry_is_given_up`

**Cost.** It trusts that two disks were not rolled back at once.
