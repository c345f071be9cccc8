# Other groups could crowd a member out of the table of hang-ups

**How it showed.** In review, and then in a unit test. After 4,096 hang-ups in ten seconds, the next member's group was not noted.
If that member came back to its former coordinator it was told "not coordinator", after which an old librdkafka leaves its partitions unread until the next rebalance.

**Cause.** All users shared one list, with an entry for each hang-up, and a full list took no more. One large group could fill it.

**Fix.** The table has one entry for each group, and only time bounds it.

**Test.** `no_number_of_other_members_takes_the_place_of_a_group`.

**Cost.** 24 bytes and a hash table's spare room for each group, for 20 s at most while hang-ups go on. Each takes its client a new connection and an assignment.
