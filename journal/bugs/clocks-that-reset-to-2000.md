# Clocks that reset to 2000

**Found by** the independent auditor of tests and limits.

**How it showed.** A record dated 2000-01-01 was deleted as soon as it was sealed, while one dated a minute earlier was kept.

**Cause.** Only records dated before 2000 aged from their arrival, and many devices reset to just that day, or to 2010.

**Fix.** The bound is the start of 2011. The broker that takes a batch decides, and the log has had the field since version 5, so no replica judges differently.
A stored record that has no time of arrival keeps its rule. One that shares an extent with a record that has may stay as long as that does.

**Cost.** Records of 2000 to 2010 stay for a whole retention.

**Test.** `test_a_record_dated_before_2011_ages_from_its_arrival`.
