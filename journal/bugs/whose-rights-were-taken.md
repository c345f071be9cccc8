# A deleted user wrote on at a broker that had heard of newer rules

**How it showed.** A broker was cut off from the catalog's leader, and a user was deleted. A third broker's heartbeats said that there were newer rules, and still the user's open connection had records acknowledged: for 3 s, or for as long as the catalog had no leader.

**Cause.** The broker knew that rules had changed, but not whose. To stop everybody would have stopped produces and reads whenever the catalog lost its leader just after any change.

**Fix.** From cluster version 4 the catalog remembers the users of its last 64 deletions, denials and removals of ACLs, and broker heartbeats carry their hashes. New users, passwords and allowances are not among them.
A connection whose user is named after its broker's version does nothing until the broker has those rules, and is closed after 2 s. It waits, because a healthy broker is often a few milliseconds behind.
That is decided before every turn of a connection, so it covers requests that were queued too.

**Tests.** `test_a_deleted_user_writes_nothing_once_a_lagging_broker_has_heard_of_newer_rules`, `test_a_lagging_broker_turns_away_only_the_deleted_user_while_the_catalog_has_no_leader`, `a_broker_that_lags_is_told_whose_rights_it_must_doubt`.

**Cost.** Up to 800 bytes in each broker heartbeat. A broker that has missed over 64 revocations, or one for `User:*`, serves only `admin` until it has them, even while the catalog has no leader. [That was too few](revoking-in-bulk-at-a-lagging-broker.md).
