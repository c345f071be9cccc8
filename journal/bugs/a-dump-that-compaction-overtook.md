# A dump of a table lacked keys that had a value all along

The independent tester of the record of requests found it.

**How it showed.** `weir consume` printed 2,000 of a compacted topic's 4,000 keys, and succeeded. The others had been written again while it ran.

**Cause.** It stopped at the end which it took at its start. Compaction had removed those keys' records below that end, for ones beyond it.

**Fix.** At a gap in the offsets, the end rises to that fetch's own, which the broker keeps beyond every replacing record. With `--until` the command warns instead.
At first a disaster's hole did not count. The next independent tester showed that a gap beside one is then missed, so every gap counts.
Asking for the topic's policy was the alternative, but a reader need not have that right, and the policy can change.

**Cost.** A dump of a table, or across a hole, may have later records than its start. It ends only once it has read faster than compaction goes.

**Test.** `test_consume_prints_the_keys_of_a_table_that_were_updated_and_compacted_while_it_ran`.
