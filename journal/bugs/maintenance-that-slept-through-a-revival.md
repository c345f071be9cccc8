# Maintenance that slept through a revival

**How it showed.** It was found by reading, and then by a test. A deletion that was lost with the catalog still had its objects deleted.

**Cause.** Maintenance waits until the archive's end has passed the copy that it will act on. A revival raises that end without archiving the copy.

**Fix.** If the incarnation has changed meanwhile, it takes the new catalog and waits for that.

**Test.** `maintenance_that_sleeps_through_a_revival_deletes_nothing_by_its_old_catalog`.

**Cost.** None.
