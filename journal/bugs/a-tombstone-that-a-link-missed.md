# A link copied past a tombstone that had expired

**Found by** the link's second reader.

**How it showed.** A link was away for longer than the source's `delete.retention.ms`. It then caught up, and readers of the copy saw a deleted key. Only a promotion noticed.

**Cause.** A gap does not say what it held, and the link crossed every gap.

**Options.**

| option | verdict |
|---|---|
| Compare the keys at every start, and stop afterwards. | Every restart would read every compacted topic. The status has no state, so it would call the copy caught up. |
| Go by the times of the records around the gap. | Producers choose those, and a first copy has only old ones. |
| Write the missing tombstones into the gap. | It needs no operator, but the copy would have records at offsets where the source never had them. |
| **Stop before a gap, unless it is known to be harmless.** | Built. The copy stays a true beginning of the source, and the reason still follows from the two clusters. |

**Fix.** A link crosses a gap freely if it was caught up, or the copy was empty, within half of `delete.retention.ms`. Otherwise it compares the keys, beside its other partitions (`link/assurance.rs`).
A comparison covers the offsets that it has read, unless a tombstone that it saw there has gone since. So a first copy needs one comparison even with a retention of 0.
The status compares a partition that stands at a gap, for 5 s at most.

**A second reading of the comparison** found two faults.

- It read the copy and then the source. A tombstone that was copied between the two, and expired at once, looked like a missed one. It now reads the copy's newer records last.
- It could see a value whose tombstone then expired before it got there. An independent tester showed that by holding one fetch. It now reads the uncopied offsets first, and the keys afterwards.
  A tombstone that the first reading missed had lost its value before the second began, so no clock is involved. `test_a_link_misses_no_tombstone_that_comes_and_goes_while_it_compares_keys` failed before.

**A topic that ceased to be compacted** while the link was away was not compared at first. Now the gap decides, and not the policy (`test_a_link_misses_no_tombstone_of_a_topic_that_is_no_longer_compacted`).
A mark on the copy would miss a topic that was compacted only while no link ran. Keeping `compact` on the copy would let Weir drop records that the source keeps.
A Kafka topic that was never compacted has no gaps, so it is never read twice. But a Weir's topic that was itself once linked has its transactions' gaps.
A link that restarts while it copies those compares the partition, and needs memory for all its keys. The status also fetches once from each partition that is behind.

**Tests.** `test_a_link_that_was_away_misses_no_tombstone` failed before. `test_a_link_stops_before_the_gap_of_a_missed_tombstone_until_the_key_is_written_again` shows the rest.

**Cost.** A link that is restarted during the first copy of a compacted partition reads it whole in both clusters once, with about 50 bytes of memory for each key.
The status of such a copy can take 5 s. It shows a large partition that has stopped as behind, with a note, and only the link's log and metrics or `--compare-keys` give the reason.
