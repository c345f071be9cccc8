# A deletion that its client repeated

**How it showed.** Java's DeleteTopics took effect, but its broker did not hear so, and answered 41 after 25 s. The topic had been created again and written to by then. Java sent the request again by itself, and the new topic was deleted.

**Cause.** NOT_CONTROLLER (41) tells stock clients that nothing was done. They repeat the whole request if any one topic has it.

**Fix.** If a request may have deleted a topic by name, it gets REQUEST_TIMED_OUT (7) in place of 41, as from Kafka. A deletion that never left its broker still gets 41, and so does one by id.

**Test.** `tests/clients/test_deletions_sent_again.py`, and `a_client_is_asked_to_repeat_deletions_only_if_none_of_them_was_made`.

**Cost.** Availability. A deletion that was under way when the catalog lost its majority gets 7, where P8 named only 41, and the application sees that. The answer can come half a second after the request's timeout.

**Still open.** A client that loses its connection, or times out, repeats the deletion too. That request has only a name, and is byte for byte what somebody would send who means the new topic.
Refusing a second deletion from the same client would refuse those people, and a broker cannot know whether its first answer arrived. It is a known issue.
