# A revival took the count of access changes back

**How it showed.** A revival lost one change of the ACLs, and a user's deletion brought the count back to the same number. That user's open connection deleted a topic.

**Cause.** A connection keeps its verdicts while that count is equal, and users of one name are told apart by it.

**Fix.** A connection that has logged in is closed once its broker has another incarnation of the catalog. From cluster version 4 a revival also skips the count ahead, as it does the other numbers.

**Test.** `test_a_user_who_is_deleted_after_a_revival_loses_its_connections`.

**Cost.** Every client logs in again after a revival of the catalog.
