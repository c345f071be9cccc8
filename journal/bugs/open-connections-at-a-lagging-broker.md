# A deleted user kept its connection to a broker that had lost the catalog

**How it showed.** One link was cut, between a shard's leader and the catalog's. A user was deleted, and then deleted a group there, on a connection that it already had.

**Cause.** Only logins waited for [newer rules](old-access-rules-at-a-start.md), and only the catalog's commands were judged again. A group's deletion is neither. And nothing ever ended the connection.

**Fix.** A broker that has heard of newer users or ACLs refuses to delete groups and offsets, retriably. Once it has lagged for 3 s while others reach the catalog, it hangs up on those who have logged in.
While the catalog is down for all, open connections go on.

**Test.** `test_a_deleted_user_deletes_no_group_at_a_lagging_broker_and_is_soon_hung_up_on`.

**Cost.** A broker that lags for 3 s through a change of users or ACLs loses its clients. To do so sooner would also hit brokers that are merely busy, so other users' produces and commits are still taken for that long. [The revoked user's are not](whose-rights-were-taken.md).
