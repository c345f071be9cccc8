# Commands believed a broker that had no catalog

**How it showed.** After a restore, `weir resume` at a broker that had not joined said "The cluster takes writes", and it did not. Behind a load balancer, `weir drain` said that a broker with three shards could be switched off.

**Cause.** Commands drew conclusions from any status. An empty catalog counted as writable, and a broker that it did not list as retired. One that is merely behind misleads in the same way:
it lists no move and no new shard, so `weir move` and `weir add-shards` took those for finished.

**Fix.** `/v1/status?current` sends a barrier through the catalog first, and fails if that is not answered. `resume`, `upgrade finish` and `add-shards` begin from such a status, and no command that waits ends without one.
An order at a broker that has not caught up waits for a barrier too, since an empty catalog would send it off unchecked. `vouch` and `revive` must work without the catalog's leader, so they only stop saying that a shard or a broker does not exist.

**Cost.** One or two entries in the catalog's log for a command. `weir resume` fails while the catalog has no leader, also where nothing is to be resumed. At a broker of an earlier build, the command can only check `caught_up`.

**Test.** `tests/operating/test_stale_views.py`.
