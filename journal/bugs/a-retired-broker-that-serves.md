# A retired or stalled broker served by its old rules for ever

**How it showed.** A deleted user logged in at a broker that had been drained, had been drained while it was away, or had a stalled disk. It deleted a topic, and gave itself a password again.

**Cause.** Whether a broker serves was asked only once, to open the port. One that was drained while away never got the entry that says so. The catalog obeyed every broker.

**Fix.** Every request and every new connection is refused while the broker does not serve. That now includes one that the catalog's leader does not list as a member, once it has lagged for 3 s.
Logins and commands are [checked against newer rules](old-access-rules-at-a-start.md), which covers the stalled disk and the connections that were open.

**Tests.** `test_a_deleted_user_deletes_no_topic_through_a_retired_broker`, `test_a_deleted_user_cannot_delete_a_topic_through_a_broker_that_was_drained_while_away`,
`test_a_deleted_user_deletes_no_topic_and_does_not_bring_itself_back`, `test_a_deleted_user_deletes_no_topic_on_a_connection_that_it_already_had`.

**Cost.** A client that knows only a retired broker's address can no longer bootstrap from it.
