# kafka-python kept its old positions as a newcomer, and its group skipped a recreated topic's start

**Found by** the independent tester of clients.

**How it showed.** A topic was deleted and created again under groups of two members of kafka-python 3.0, with no fault. With 4 s between the two steps, four groups of five never read the first records of two partitions.
With more partitions in the new topic and the cooperative assignor, five of six skipped records.

**Cause.** kafka-python keeps its positions through every rebalance, and asks for no offset in a partition that it retains. That gave two ways past [the member's fence](../recreated-topics.md).

1. Its commit just before a join is refused, and it is put out. It only logs that, and joins as a newcomer, whose fence admits every topic. Only a refusal at another time makes it drop its positions.
2. While the topic is gone, it is assigned nothing, so its fence moves on. But it never applies an assignment that arrives between two polls.

**Options.** Only the last was built.

- *Hold every member's fence until it asks for offsets.* A Java consumer that has dropped its positions and seeks by itself asks for none either, so its right commits would be refused. And the coordinator cannot tell that a newcomer is the member that it put out.
- *Hold the fence through an empty assignment.* That mends only the second way, and puts out the members of every client that did apply that assignment.
- **Let kafka-python's connection remember its positions.** The library names itself, so this is no guess.

**Fix.** For each partition that it commits or asks about, the connection notes which topic had the name (`kafka/quirks/kept_positions.rs`). A member's commit in another topic of that name, with no request for that offset between, is marked as stale.
The coordinator treats it like one beyond the fence: it stores the log start, and puts the member out. That repeats until the client asks. No format changes, and no other client's commit is ever marked.

**Cost.** A kafka-python program that seeks in its listener never asks. In a recreated topic it is believed only after four refusals outside a known rebalance, each of which costs a rebalance. Before, it had one at most.
Each of kafka-python's connections keeps up to 1,024 small notes, and begins again when it has more.

**Still open.** No cure was tried for these.

- The notes are lost with the connection, and `committed()` looks like a request for a position. Both were shown to skip.
- By the code, the notes do not cover a transaction's offsets, which come on the producer's connection, and may miss a member of over 1,024 partitions. Neither was run.
- aiokafka's [remaining cases](a-member-that-commits-as-an-outsider.md) would gain nothing from the rule. It commits as an outsider, on a new connection, or after it has asked for offsets.
- The same habit lets an exactly-once copier skip input after a restore. Its transaction is refused and it is put out. If its heartbeat tells it so, it copies everything. If it joins first, it goes on from its old position, and two of four records were never copied. The test forces that join.

**Tests.** `test_kafka_python_reads_all_of_a_recreated_topic_though_it_has_joined_again` fails in both ways without the fix. `test_kafka_python_that_seeks_by_itself_can_commit_in_a_recreated_topic` holds the limit.
`test_kafka_python_reads_all_of_a_recreated_topic_whatever_precedes_its_commit` and `test_kafka_python_that_lives_through_a_restore_commits_nothing_past_the_lost_output` are expected to fail.
With the fix, the tester's script showed no skip in 20 groups: with the gap, resized, with four members, and over a bucket that takes 2 s with `seal.interval=60s`.
