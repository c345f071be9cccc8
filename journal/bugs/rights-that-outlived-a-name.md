# Rights that outlived a topic's name

**Found by** the independent tester who checked a record of requests against the promises.

**How it showed.** After `weir topic undelete scans --as audit`, a connection that had used `scans` could read and write `audit`, though no ACL allowed it.

**Cause.** A connection remembers its verdicts by topic id, and dropped them only when a user or an ACL changed. ACLs go by name.

**Fix.** It also drops them at each undeletion. Remembering them by name would have cost a hash of the name in every produce.

**Test.** `test_an_open_connection_has_no_rights_in_a_topic_that_is_back_under_another_name`.

**Cost.** Each connection works its verdicts out once more after an undeletion.
