# A shard that was revived after its revival was called off

**How it showed.** `weir revive --shard` said "Nothing was given up", and the shard took 100 records. The revival then went through, and dropped them.

**Cause.** A revival that was uploading did not note that the shard had had a leader, and went on from the old end of the log. And a `Revive` that had left could take effect at any later time.

**Fix.** A revival has two steps in the catalog. `CloseShard` silences the replicas, the survivor's durably. The survivor then checks that its log still ends where its salvage does, and sends a `Revive` that holds for that closure alone. The catalog's leader reopens a shard whose survivor is not heard to be reviving it, which voids that command. So a late `CloseShard` costs an election, and no record. `weir revive` believes only the survivor, and only once the shard is open.

**Test.** `tests/recovery/test_interrupted_revivals.py`, and `a_shards_revival_holds_only_for_the_closure_that_it_was_made_under`.

**Cost.** Two commands, since cluster version 4. A shard that is closed stays down while the catalog has no leader, even if its replicas return.
