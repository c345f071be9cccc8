# One old disk could not be read out after a restore

**Who found it.** The independent tester who followed up the other testers' leads.

**How it showed.** All three brokers were lost, and the cluster was restored from its bucket. One old disk then turned up, with the only copy of five acknowledged records. Its broker served nobody, and no command could get at them.

**Cause.** A read needs a leader, and so a majority. A revival would give it one, but a cluster that was restored from can write nothing more to the archive.

**Fix.** `weir read-out` prints the records on a stopped broker's disk, in the lines that `weir produce --from-json` takes. It replays each shard's log with the code of a revival, and needs neither a peer nor the bucket.
It leaves out aborted and open transactions unless it is asked for them, and fails at the end if a log is damaged. The status names the command.

**What was not built.** The lone broker could have served Kafka's reads. But it cannot know which of its last entries were committed, and a consumer that still had its address would get records at offsets that others may have had.

**Tests.** `test_one_old_disk_of_three_can_be_read_out_after_a_restore` was expected to fail. It now uses the command, and compares every record.
`test_a_disk_is_read_out_without_aborted_or_open_transactions_unless_they_are_asked_for` is new.

**Cost.** There is one more command. No format changed.

**A mistake.** At first the command opened the log as a broker does, which writes a new manifest. The tester of this change ran it while a segment was still being copied, and that segment's records were lost for good.
It now opens the files only for reading, and the first test checks that. Damage in the catalog's log makes it fail too, which has no test.
