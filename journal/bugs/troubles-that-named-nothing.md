# Two troubles named no command, and no broker

**How it showed.** After the catalog was revived on a single broker's old disk, its shard said "vouch for this disk only if" the others are gone, and the status named no command.
And a broker that had just restarted logged "waits for broker ; start it".

**Cause.** The revived catalog knew of no broker to bring back, so the status had no advice for the shard, and the replica's own words were all that there was.
The list was empty since a replica that has every answer is still mute between two rounds of asking, and while its claim of a clean stop is under way.

**Fix.** The first names `weir vouch --broker N`. The second says that every broker has answered, and asks for none to be started.

**Test.** `test_a_catalog_revived_on_the_old_disk_does_not_let_its_shard_run_alone`, where it is vouched for, and `a_replica_that_has_every_answer_asks_for_no_broker_to_be_started`.

**Cost.** None.
