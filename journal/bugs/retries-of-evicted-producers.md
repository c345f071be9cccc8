# At the fleet's rate, one lost answer made a duplicate

**How it showed.** A shard met 8,900 new pairs of producer and partition a second. librdkafka lost one answer, retried after 61 s, and its record was stored twice.

**Cause.** At that rate a row lasted 53 s, and an eviction forgot it altogether.

**Fix.** An evicted row is set aside, only to recognise retries. A partition keeps five such rows for each that it may know, for ten minutes at most (`shard/ledger/producers/evicted.rs`). At that rate a retry has about five minutes,
which is as long as librdkafka tries. The leader puts the factor in the log, and lowers it where the quota has no room. So small logs gain nothing. [Memory bounds it too.](evicted-producers-and-memory.md)

**The wrong guess** was to raise the bound. With two million, the leader stood still while the tables filled, and was deposed. Every table of known producers is copied after every cut.
Rows that are set aside never change, so they lie in generations, and only the newest is copied.

**Test.** `tests/clients/test_many_producers.py`, and `a_retry_is_a_duplicate_until_five_times_the_bound_have_been_evicted_since`.

**Cost.** Cluster version 4. A shard that evicts nobody pays nothing. One that evicts at the fleet's rate holds six times as many rows, in memory and in each checkpoint. This is one run on a busy machine, with three brokers,
one shard, 3.1 million pairs offered, and a cut every 8 s:

| what | measured |
|---|---|
| a checkpoint | 37 MB |
| a broker's peak memory | 1.3 GB |
| the time to acknowledge 444 new pairs | 5 ms at the median, 29 at p99, 61 at most |
| an empty follower's rejoining | 1.3 s |
