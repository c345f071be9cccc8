# One request about topics' settings took 600 MiB

**Found by** the independent tester of security.

**How it showed.** A dry run of CreateTopics for 55,000 topics made a broker grow by 450 MiB, and a DescribeConfigs of 30,000 by 665 MiB.

**Cause.** Each topic's answer has every setting. All were built as the library's structs, which take about ten times what is sent, and only the request's fields were charged.

**Fix.** Each result is encoded as soon as it is known, and charged. A description ends at 128 MiB, since nothing in its request bounds it: that is the one new limit.

**Test.** `test_a_dry_run_of_creating_topics_stays_within_its_users_bounds`.

**Cost.** A client that describes over about 25,000 topics with synonyms and documentation must ask in parts.
