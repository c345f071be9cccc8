# An empty broker joined a survivor from before a restore

**How it showed.** After a restore, an old broker was still running, and was the first to greet an empty one. That then turned the restored cluster away until it was restarted, and was said to have what was never sealed.

**Cause.** An empty broker took the lineage of any peer. It cannot give that back, since its replica has by then heard of the peer's voters, terms and disks.

**Fix.** It first reads the archive's newest segment, and turns away a peer of an earlier generation. For 5 s it also turns away another cluster's. After that the mistake may as well be in its own bucket's settings, which the check of the bucket reports.

**Test.** `test_an_empty_broker_does_not_join_a_survivor_from_before_a_restore`.

**Cost.** A LIST and a GET as an empty broker joins. With the bucket down it joins 2 s later, and on the peer's word alone.
