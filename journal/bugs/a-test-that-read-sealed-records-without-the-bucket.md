# A test read sealed records while the bucket was down

**Who found it.** A full run of the system tests, on a busy machine.

**How it showed.** `weir consume` gave up with NOT_LEADER in `test_an_undeleted_topic_has_its_records_its_settings_and_its_groups_offsets`. There had been no election.

**Cause.** The test was wrong. It sealed 100 records, took the bucket down, and then read them, to learn what to expect later.
A sealed range stays in memory for one second after its cut or its last read. So the test passed only if it got through three commands in that time.

**Fix.** The test names the 150 records that it expects. We looked at the other tests that stop the bucket just after a seal. One of them then takes a sealed record, from a consumer that has fetched it in the background.

**The search for others.** We ran 263 short tests of seven folders with each new process delayed by 0.2 to 0.6 s, and some requests to the admin ports by up to 0.25 s. Two could not run, and the rest passed.
The Rust tests of the broker, the bucket's client, the local bucket's faults and the log's disk read a real clock. Five binaries ran them 154 times in all, on three cores and stopped at random for up to 1.2 s. None failed.
