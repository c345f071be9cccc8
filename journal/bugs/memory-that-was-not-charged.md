# One user's memory grew with its connections, without bound

**How it showed.** FindCoordinator with 65,000 empty keys is 65 KB. Sent on 200 connections by a user with no ACL, it grew a broker by 2.9 GB.
Fetches that waited for `fetch.min.bytes`, and were never read, took 6 MB for each connection.

**Cause.** Only frames and finished answers were counted. A request that was decoded, and its answer while that was built, were not. And a fetch's size was settled before
its wait, when there was still room for any one of them.

**Fix.** The decoder counts a request's fields, and each is charged to its user at 256 bytes before the answer is begun. If there is no room, the request is dropped, and decoded
again later. That is in `Call::decode`, so no handler can forget it. A factor on the frame's size would have been simpler, but joins wait for each other, and those of a large group would
have used it up. A fetch is charged for its partitions, and looks at the room again after its wait. What another thread builds is charged before it is sent back.

The two attacks now take 73 MB and 30 MB.

**Cost.** A user's long lists of one kind take turns beyond 32 MiB. At its share, a user's fetches get few records or none, 100 ms later.

**Tests.** `tests/security/test_fair_shares.py`; `fetches_that_began_while_there_was_room_are_answered_within_what_is_left`;
and the case `many_connections` of the test that runs every attack at once.
