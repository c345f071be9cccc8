# The times of a second restore

**How it showed.** A restore lost 300 records, and said so. Consumers committed to the read-only cluster. A second restore, or its dry run, then said that nothing was lost up to a time after that.

**Cause.** Every seal moves its shard's time, also one of commits alone. And the catalog forgot a disaster as soon as a later seal had come.

**Fix.** A leader gives a seal no time until the cluster is resumed, so a repeated restore gives the first one's times. From cluster version 4 the catalog also keeps each shard's time at every restore or revival, and later reports name those as exceptions.

**Test.** `test_a_restore_that_is_repeated_still_says_from_when_records_are_lost`, and `a_later_restore_still_tells_of_what_earlier_disasters_lost`.

**Cost.** A field in the catalog, of a few bytes for each shard and disaster.
