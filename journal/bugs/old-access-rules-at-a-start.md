# A restarted broker obeyed users who had been deleted

**How it showed.** A user was deleted while a broker was down. As that started, the user logged in there and deleted a topic. With the catalog leaderless the window never closed.

**Cause.** A disk with a proof counts as caught up with what it had. A command was authorized only where it arrived.

**Fix.** Heartbeats name the version of their broker's users and ACLs. A login waits until the broker has heard the catalog's leader, or the others for a second, and has the newest rules that it has heard of.
After 2 s the client is hung up on. And a command names who asked for it, and the catalog judges it again as it applies it.
That is exact, where comparing versions would have let the items of one CreateAcls reject each other.

**Tests.** `test_a_user_who_was_deleted_meanwhile_gets_nothing_from_a_restarted_broker`, `test_a_deleted_user_deletes_no_topic_as_a_broker_starts_in_a_healthy_cluster`.

**Cost.** Two new fields, from cluster version 4. While the catalog has no leader, a broker that has missed a change of users or ACLs lets nobody log in, and gives its leads to replicas that have not missed it.
If there is none, new connections cannot use that shard until the catalog is back.
