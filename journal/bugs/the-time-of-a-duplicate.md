# A duplicate was acknowledged with the retry's time

**How it showed.** Under `LogAppendTime`, the answer to a retry was 501 ms later than the record's own time. A search for that time skipped the record.

**Cause.** The answer always had the time at which its request came. The ledger kept none.

**Fix.** It keeps the low 32 bits of the time of each of a producer's last five batches, and says how much earlier a duplicate's first copy was dated.

**Test.** `test_a_duplicate_is_acknowledged_with_the_time_of_its_record`.

**Cost.** Cluster version 4. Twenty bytes for each row in memory, and a few for each batch in a checkpoint, in such topics only.
