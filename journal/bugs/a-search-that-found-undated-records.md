# A search by time found records that have no timestamp

**How it showed.** An independent tester compared it with Kafka. After three records with the timestamp -1 and a dated one, Kafka gives offset 3, and Weir gave 0.

**Cause.** Such a record counted as having its batch's highest timestamp, and a batch with none was given the broker's time. Both were for the sake of retention, which has gone by a separate time of arrival since cluster version 5.

**Fix.** From cluster version 6 a batch with no timestamp keeps -1 in its header. A search passes over a record with none. Retention keeps its own rule.

**Test.** `test_a_search_by_time_passes_over_records_that_have_no_timestamp`

**Cost.** A wholly undated batch from before version 6 is still found by its arrival. The index goes by its header, so passing over it would mean opening every such batch.
