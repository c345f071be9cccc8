# A waiting fetch followed its topic to another name

**Who found it.** The independent tester of clients, who was trying to break the fix of `undelete --as`.

**How it showed.** `scans` was deleted, brought back as `audit` and written to, all within one fetch's wait. Consumers of `scans` got those records.

**Cause.** A fetch looked its names up only before it waited. The shard knows only the internal id.

**Fix.** [The second look at its rights](a-fetch-that-outlived-its-acl.md) also checks that each name or id still means the topic that was read.

**Cost.** None.

**Test.** `a_fetch_that_has_waited_gets_no_records_of_a_topic_that_has_lost_the_name`.
