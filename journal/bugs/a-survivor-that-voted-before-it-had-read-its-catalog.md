# A survivor that voted before it had read its catalog

**How it showed.** It was found by reading, and then by a test. A survivor that was restarted took part in elections of the shard that it had closed, while its `Revive` could still be on its way.

**Cause.** The closure was on its disk, in the catalog's log. But shards start at once, and that log is read in the background.

**Fix.** A broker's replicas are silent until its catalog has applied what the disk shows to be committed. They do not wait for a catalog whose log is damaged.

**Test.** `a_survivor_that_restarts_joins_no_election_before_it_has_read_its_catalog`.

**Cost.** After a start, replicas wait while up to 16 MiB of the catalog's log is read.
