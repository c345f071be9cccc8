# A late object that was about to expire stays in a restored catalog

**How it shows.** A cluster under load was restored with `--skip-missing` from a copy that lacked some of the last seconds' objects. One of its topics kept records for 12 s.
For a minute the status said that "a consumer cannot go on", and named two objects that had never arrived. Then it was well. This is still open.

**Cause.** A missing object [passes for deleted](objects-that-a-restore-still-named.md) if its records, and all before them, were within 15 minutes of expiry, since a deletion may overtake its segment.
But the partition's start is raised only if that object is its first. Otherwise the catalog goes on naming it, and readers wait there until it expires.

**What it takes.** A retention of about 15 minutes or less, or a partition whose records are all that near their end.

**What was tried.** No cure was: it was found after the last fixes.

**Tests.** `test_so_does_one_whose_records_would_soon_have_expired` is expected to fail, with a retention of ten minutes. With an hour the same story passes: `test_a_partition_ends_before_an_object_that_never_reached_the_copy`.
