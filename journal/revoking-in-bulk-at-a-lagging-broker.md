# Revoking in bulk stopped every user at a broker that lagged

**How it showed.** A broker missed a deletion and 1,000 denials, and the catalog then lost its majority. The broker hung up on a user whom none of them named.

**Cause.** [Heartbeats named only the last 64](whose-rights-were-taken.md), and a broker that had missed more doubted everybody. A fleet is revoked by the thousand.

**Fix.** The catalog remembers 4,096. A heartbeat carries the last 64, or all that its receiver was last heard to lack.

**Tests.** `test_while_the_catalog_has_no_leader_it_alone_is_turned_away[in_bulk]`, `a_broker_that_lags_is_told_whose_rights_it_must_doubt`.

**Cost.** Up to 50 KB in the catalog, and in each heartbeat to a broker that lags. One that has missed even more, or a revocation for `User:*`, cannot know who may still write, and serves only `admin`.
It hands its leads to any replica that knows more. If there is none and the catalog has no majority, those shards wait for it, since to go on would let revoked users write.

**What is left.** That breaks P8, by which produces, reads and groups carry on without the catalog's majority. It is the lesser harm, and stays a known issue:
`test_a_missed_denial_to_everybody_stops_no_producer_that_it_does_not_concern` is expected to fail. A cure would have a peer that is no leader hand over its users and ACLs, and has not been tried.
To name the denied operation in the heartbeat would pass that test, but a denial of writes to one topic would still stop the writers of every other.
