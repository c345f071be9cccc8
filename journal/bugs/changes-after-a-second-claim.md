# Changes were lost when a revival of the catalog was called off twice

**How it showed.** A revival [carried changes over a claim that nobody had used](a-claim-that-nobody-used.md), and was called off in its turn. The old catalog acknowledged more changes, and the next revival dropped them.

**Cause.** In the archive, what was carried over looked like the work of a revived catalog, over which nothing is carried. For the same reason the old catalog no longer revived itself.

**Fix.** Such a segment says that it was carried over, and up to which version of the old catalog. The next revival goes on from there, and brokers still take the claim for unused.

**Cost.** A field in the archive's segments, since cluster version 4.

**Test.** `changes_are_carried_over_however_often_a_revival_is_called_off`.
