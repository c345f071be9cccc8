# Thousands of small tables missed their deadline of erasure

**Who found it.** The tester of aging.

**How it showed.** 2,500 tables of two records each were due together, over a bucket with a p99 of 2 s. After 105 s, three brokers had compacted about 600.

**Cause.** A broker ran four small jobs at once, whatever their size, and each waits for about ten requests in a row.

**Fix.** Small jobs share the same memory by their size, at 1 MiB or more each, and up to 64 run at once.
The search for due tables also looks at 64 at once, since each may have to read the index after a restart or a fold. All 2,500 were then done in 58 s.

**What is left.** There is still a queue, which is up to 16 times as quick. A broker with little memory for compaction gains less.

**Test.** `hundreds_of_small_tables_are_compacted_side_by_side` and `hundreds_of_tables_whose_prefixes_end_under_a_pointer_are_looked_at_side_by_side`.
