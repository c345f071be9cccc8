# A transaction's offset in a recreated topic

**Found by** the independent tester of transactions.

**How it showed.** The input topic was created again under a copier. KafkaJS's old position was stored for the new topic. librdkafka's was refused, but the group was left with no offset, so a successor skipped to the end.

**Cause.** A transactional commit that named no member had no fence. And the log start, which replaces a fenced offset, was put into the very transaction that the refusal aborts.

**Fix.** Such a commit is judged as that of the member which holds its partitions. The lowest fence of all members was rejected, since an idle member would have blocked the topic for good.
If any offset is fenced, all are refused, and the log start is a plain commit.

**Tests.** `a_transaction_leaves_a_recreated_topic_at_its_start_whether_or_not_it_names_its_member`, and its neighbour for KIP-848.

**Cost.** A commit that names no member looks at each member's fence. After an expulsion, such commits in the new topic are refused for one session.
