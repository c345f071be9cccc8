# Revoking in bulk stopped every user at a broker that lagged

**How it showed.** A broker missed a deletion and 1,000 denials, and the catalog then lost its majority. The broker hung up on a user whom none of them named.

**Cause.** [Heartbeats named only the last 64](whose-rights-were-taken.md), and a broker that had missed more doubted everybody. A fleet is revoked by the thousand.

**Fix.** The catalog remembers 4,096. A heartbeat carries the last 64, or all that its receiver was last heard to lack.

**Tests.** `test_a_lagging_broker_turns_away_only_the_deleted_user_while_the_catalog_has_no_leader[in_bulk]`, `a_broker_that_lags_is_told_whose_rights_it_must_doubt`.

**Cost.** Up to 50 KB in the catalog, and in each heartbeat to a broker that lags. One that has missed even more, or one of everybody, cannot know who may still write, and serves only `admin`.
It hands its leads to any replica that knows more. If there is none and the catalog has no majority, those shards wait for it, since to go on would let revoked users write.

## A denial for `User:*`

**How it showed.** Reading was denied to everybody. A broker that had missed that hung up on a user who may only write, which breaks P8 while the catalog has no majority.

**Cause.** The catalog noted such a denial as a revocation of everybody, and so too any removal of ACLs that named no user.

**Fix.** It notes the users who have an allowance that the denial meets, by operation and by name. For a removal it notes the users of the allowances that went.

**Tests.** `test_a_missed_denial_to_everybody_stops_no_producer_that_it_does_not_concern` and `a_change_for_everybody_names_only_those_whose_acls_it_meets`.

**Cost.** From cluster version 4, such a denial is compared with every ACL, as such a removal already was. That was not measured.

## A revocation of what everybody was allowed

**How it showed.** A broker hears who may have lost rights, and not which. So it still stopped everybody if the allowance was for `User:*`, or if over 1,024 users had one.

**Fix.** Such a broker reads the catalog from the archive, which has every revocation that was acknowledged. Its connections may then do what both its own rules and the archive's allow (`kafka/newer_rules.rs`).
The archive's rules grant nothing by themselves, since a new right may be meant for a newer topic of that name. A peer could have handed its rules over instead, but that needs a new message, and would wait for `weir upgrade finish`.

**Test.** `test_a_missed_denial_to_everybody_stops_no_producer_that_it_does_not_concern`, which also shows that the denial is in force.

**Cost.** The broker builds a second catalog for a moment, and keeps its users and ACLs.

## Over a slow bucket

**Cause.** A connection was held for only 2 s. And the broker read the whole archive, which takes six requests in a row, and up to 32 more for the segments since the last snapshot.

**Fix.** It replays only the segments that its own catalog lacks, which takes two requests. Connections wait up to 20 s for that, while some broker has the bucket and the others do not reach the catalog either.

**Test.** `test_a_missed_denial_to_everybody_stops_no_producer_though_the_bucket_is_slow`. Its first form passed without the fix, since its denial met nobody's allowance and so was not wide.
The test over a quick bucket no longer waits for the archive to be read before it produces.

**Cost.** If the archive lacks the revocation, clients are sent to another broker after 20 s rather than 2.

**What is left.** A connection is closed if the bucket is down (`test_a_missed_denial_to_everybody_stops_no_producer_though_the_bucket_is_down`), or if the archive lacks the revocation. As at any broker that lacks newer rules, its client cannot log in there again.

A broker that has lagged for 3 s beside a live catalog also hangs up on everybody, and goes on doing so for a moment after that catalog has died. Over a slow bucket a denial takes that long to be answered.
The slow test failed in that moment in about half of its runs, and now waits for it to pass. A client that speaks just then is still hung up on, so `test_a_missed_denial_to_everybody_stops_no_producer_just_as_the_catalog_dies` is expected to fail.
