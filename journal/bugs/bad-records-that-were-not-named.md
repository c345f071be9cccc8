# Bad records that were not named

**How it showed.** One record without a key in a compacted topic made librdkafka call every record of its batch invalid. On Kafka the others may be sent again.

**Cause.** The answer's list of bad records was always empty.

**Fix.** A batch that is refused for a key or a time is read again, and the records at fault are named. As in Kafka, a bad time decides the code if there are both.

**Test.** `test_a_refusal_names_the_records_that_lack_a_key`, and `a_refusal_names_every_record_whose_time_is_out_of_bounds`.

**Cost.** Such a batch is inflated twice. A response names 16,384 records at most, and no more for a batch than that has bytes.
