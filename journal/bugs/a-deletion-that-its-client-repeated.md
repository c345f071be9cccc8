# A deletion that its client repeated

**How it showed.** Java's DeleteTopics took effect, but its broker did not hear so, and answered 41 after 25 s. The topic had been created again and written to by then. Java sent the request again by itself, and the new topic was deleted.

**Cause.** NOT_CONTROLLER (41) tells stock clients that nothing was done. They repeat the whole request if any one topic has it.

**Fix.** If a request may have deleted a topic by name, it gets REQUEST_TIMED_OUT (7) in place of 41, as from Kafka. A deletion that never left its broker still gets 41, and so does one by id.

**Test.** `tests/clients/test_deletions_sent_again.py`, and `a_client_is_asked_to_repeat_deletions_only_if_none_of_them_was_made`.

**Cost.** Availability. A deletion that was under way when the catalog lost its majority gets 7, where P8 named only 41, and the application sees that. The answer can come half a second after the request's timeout.

## After a lost connection

**How it showed.** The same, but the broker was killed. Java, and by their code franz-go and sarama, repeat a request whose connection breaks.

**Cause.** The second request has only a name, and is byte for byte what somebody would send who means the new topic.

**Fix.** The catalog keeps a hash of the name, the user and the client id with each deletion by those clients, and rejects another with that hash. The broker takes it out once the answer has arrived:
when the connection creates or deletes that name again, or ends within 2 s as a tool's does, or after two minutes. A broker that dies takes nothing out. The refusal is 7, and is an answer too, so whoever asks again is obeyed.

**Tests.** `test_a_deletion_that_java_repeats_after_a_lost_connection_spares_the_next_topic` and those after it, and `a_client_deletes_a_name_again_only_once_it_has_had_its_answer`.

**Cost.** Two commands, from cluster version 4, and so one more entry for each such request. An honest deletion can fail once: within two minutes of the last one of that name and client id, if that one's connection stayed for over 2 s and did not use the name again,
or at any later time if its broker stopped meanwhile or did not learn its fate.

**Two things that were taken for an answer that had arrived.** One was any further request on the connection, but franz-go and sarama send those without waiting.
The other was that somebody with the same client id was told that the topic was gone, and each of Kafka's tools calls itself `adminclient-1`. Neither counts now:
`test_a_repeated_topic_deletion_is_refused_if_the_client_sent_more_without_waiting_for_the_answer` and `test_a_repeated_topic_deletion_is_refused_if_a_namesake_of_the_client_has_found_the_topic_gone`.

**Later:** [for groups, and in a table of their own](deletions-that-may-be-repeated.md). And [not every early end of a connection counts](a-connection-that-ended-after-its-answer.md).

A client that goes on asking for over two minutes is not recognised. Nor is one whose namesake has deleted the name again meanwhile, since the two send the same bytes.
