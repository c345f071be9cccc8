# A connection that ended just after a deletion's answer

**How it showed.** A deletion's answer was lost, and its connection ended within 2 s. The client [sent it again](a-deletion-that-its-client-repeated.md), and took the next topic of the name.

**Cause.** Any end within 2 s was taken for a tool that had heard its answer and exited: a reset too, and a close by the broker itself.

**Fix.** An end counts only if both of these hold. Otherwise the deletion stays in doubt for two minutes.

- *The other end has read everything.* It closed in order, and the kernel has no unacknowledged byte (`SIOCOUTQ`). A socket that is closed with bytes unread sends a reset, and acknowledges none that come later.
- *The name is not in use again yet.* A tool has exited before its script goes on.

**Tests.** `test_a_repeated_topic_deletion_is_refused_if_the_connection_broke_with_the_answer_unread` and `test_a_repeated_topic_deletion_is_refused_if_the_name_was_in_use_again_when_the_connection_ended`.

**Cost.** The next deletion of the name by that client id fails once, within two minutes, if the client closed with some later response unread, or if somebody used the name before it closed.

**Two more ends that looked orderly.** A TLS client sends `close_notify` even with an answer unread, and its reset comes a moment later: 8 of 8 repeats were obeyed.
A connection that has had a change now waits up to 100 ms for the end of TCP, and counts only if that is no reset: `test_a_deletion_that_is_repeated_after_tls_ended_with_its_answer_unread_is_refused`.
And a client could hang up while its answer was passing from the thread that made it to the connection's, with nothing yet unsent: 42 of 934 repeats were obeyed.
An end with a change still in the queue no longer counts: `test_a_repeated_group_deletion_is_refused_if_the_connection_ended_with_the_answer_on_its_way_to_the_socket`.
A TLS client that keeps TCP open for longer than that after its goodbye can have its next deletion of the name refused once.

**And Java's own.** Java closes a socket for writing at once, and altogether only when it next looks at its sockets. So even with an answer unread the end was orderly, the reset came after it, and the repeat was obeyed.
A broker now waits the whole 100 ms for Java's reset: `test_a_repeated_topic_deletion_is_refused_if_the_connection_was_closed_in_order_and_then_reset`. Whether the name is in use again is still judged as the connection ends.
That costs a Java program one refusal if it deletes the name again within those 100 ms, with a new client of the same id. [One that stands still for longer](a-client-that-stood-still-as-it-closed.md) between its two steps is known by its correlation ids, as below.

## Behind a proxy that closes in order

**How it showed.** A proxy read the answer, lost it and closed in order. Then the name was used again, and then the repeat came, and was obeyed. A tool that exits ends its connection in the same way.

**Fix, for Java.** We had thought that a repeat and a new client send the same bytes. But Java numbers the requests of all its connections with one counter, which starts at 0.
So a repeat has a higher correlation id than the deletion, and its connection shares no id with the first one. An orderly end no longer makes the log forget the deletion: it notes that connection's first id, and its last ones.
For two minutes the next deletion is made only if its own ids show another client (`group/correlation_ids.rs`). The end after a refusal notes ids in the same way, so any number of answers may be lost.

**Tests.** `test_javas_own_repeats_are_refused_though_a_proxy_ends_each_connection_in_order`, `test_a_deletion_is_refused_once_if_the_last_answer_may_not_have_arrived` and `after_an_orderly_end_only_what_may_be_the_same_client_is_refused`.

**Cost.** A new field of cluster version 4, which makes a full table half as large again. A Java program's deletions keep their places there for two minutes after it has exited.
A new client of the same id is refused once, if it deletes the name in that time, after more requests than the first, on a connection that began with another id and shares none of the last 32.
Those last ids alone were not enough. A program that asked another broker 40 times before it deleted was refused in 15 of 16 runs: `a_program_that_runs_again_is_another_client_however_much_it_asks_of_other_brokers`.

**It was tried for Kafka's tools too,** which all call themselves `adminclient-1`. On three brokers without a fault, each deleted a name 24 times:

| script | failed |
|---|---|
| `kafka-topics --delete`, again and again | none |
| `kafka-consumer-groups --delete`, again and again | none |
| the Streams reset tool, again and again | none |
| `kafka-topics --delete` and the reset tool, in turn | 11 of the reset tool's 12 runs |

The reset tool sends more requests first, and so carries on where the other's ids left off, as a repeat does. So for that client id an orderly end counts as before, unless the client has sent 100 requests.

**What stays, and why no fix exists.** The repeats of those tools, of franz-go and of sarama: `test_repeated_deletions_are_refused_from_a_java_client_that_looks_like_one_of_kafkas_tools` and `test_franz_gos_repeated_deletion_is_refused_if_the_connection_ended_just_after_the_answer`.
By their code, franz-go and sarama number a new connection's requests from 0. So a script that deletes, creates and deletes sends the same bytes in the same order as a repeat, and ends its connections in the same way.
A tool's repeat comes on a connection with the same bytes as a longer tool's first try. Other brokers may have seen the second tool start, but they see that too if it is the one that creates the name again.
One of the two must be obeyed and the other refused. A proxy that renumbers requests puts every client in this case.
The window is the client's pause before it connects again, which is about 100 ms for Java unless it then finds no broker.

**Refusing both was tried.** No end of a connection counted. The test of such a proxy then passed, and so did [the one of a Java client that stands still](a-client-that-stood-still-as-it-closed.md). But Kafka's own tools failed, on one broker without a fault:

| tool | its second deletion of a name that was in use again |
|---|---|
| `kafka-topics --delete` | It exited with 1, and the topic stayed. Two more runs did the same. |
| The Streams reset tool | It exited with 1, and the changelog topic stayed. |
| `kafka-consumer-groups --delete` | It printed that the group is not empty, and exited with 0. The offsets stayed. |

None of them asks again by itself, and all call themselves `adminclient-1`. If the end after a refusal still counted, the next run would succeed, but the second would fail as before.
`test_clients_that_hear_their_answers_delete_one_name_again_and_again` and `test_a_deletion_of_a_group_that_java_repeats_spares_later_commits` failed too.
Weir promises that admin tools work unchanged. This would break that for every such script, so it was not kept.
