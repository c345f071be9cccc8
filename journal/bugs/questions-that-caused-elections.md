# Questions about transactions caused elections

**Found by** the independent tester of guards.

**How it showed.** One DescribeTransactions, DescribeProducers or stable OffsetFetch on each of many connections made a broker grow by up to 1.3 GiB and lose its leads.

**Cause.** These questions took no turns, and a shard built all their answers in one step. OffsetFetch also copied every pending offset of its group, whichever it was asked for.

**Fix.** A user has at most two large questions at the node at a time, or more small ones. OffsetFetch asks only about the partitions that it names, if the broker knows them all.

**Tests.** `one_user_has_few_questions_about_transactions_at_the_node_at_a_time`, `a_stable_fetch_asks_only_about_the_partitions_that_it_names`.

**Cost.** Describing many ids takes one round among the replicas for every two of them.
