# One record that was dated ahead put off the deadline of erasure

**Who found it.** The independent tester of history.

**How it showed.** With a `max.compaction.lag.ms` of 50 s, a record that was dated 90 s ahead came just before a tombstone. The deleted value was still read after 126 s.

**Cause.** The index dates an extent by its first record, or by the latest arrival under a pointer. That date was distrusted only while it was more than the lag ahead.

**Fix.** New records count as no younger than the partition's last round. That needs no producer's clock, and replaces the rule for dates from the future.
Noting when a broker first saw each extent would have been nearer, but a restart forgets it.

**Cost.** A partition that has been idle for its lag is compacted as soon as its next record is sealed. The deadline still causes at most one round in each lag.

**Test.** `no_records_date_puts_off_the_deadline_of_a_tombstone_behind_it`.
