# A purge that missed a rename

**Found by** the independent tester of the operator's tools.

**How it showed.** After a broken connection, `weir topic purge` said "was purged" of a topic that had been undeleted under another name, and `undelete --as` failed although it had worked.

**Cause.** The command looked for the topic's whole id, which a rename changes since version 6.

**Fix.** It compares the part of the id that stays.

**Cost.** None.

**Test.** `a_deleted_topic_is_known_again_under_another_name`.
