# Evicted producers took three times a broker's `memory`

**How it showed.** One client wrote under ever new producer ids to a broker with two shards and 1 GiB of `memory`. Within a minute it took 2.2 GiB, and 2.9 GiB once the bucket had been down.

**Cause.** [The rows that are set aside for retries](retries-of-evicted-producers.md) were bounded by the log alone, at 2.5 million for each replica. They are also in each checkpoint, and a read-back decodes them all.

**Fix.** The leader allows only as many as fit in a quarter of what its tail may have, and takes them out of the tail's budget (`machine/memory.rs`).
The same run now peaks at 1.3 GiB, as it did before any rows were set aside. The known producers come on top of `memory`, as ever.

**Test.** `test_evicted_producers_take_bounded_memory_however_large_the_log_is`.

**Cost.** The full five minutes at the fleet's rate need 2.7 GiB of `memory` for each replica, which the default gives to three. With a fifth of that, no rows are set aside.
