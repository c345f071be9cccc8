# Producer ids that were chosen to collide

**How it showed.** Four requests of 1 MB held up another user for 10 to 17 s, and caused ten elections. After fourteen, a restart took over 100 s.

**Cause.** A producer id is whatever its client writes, and every replica kept them in an `FxHashMap`, whose hash can be run backward. All went into one bucket.

**Fix.** We went through every table.

| keys | now |
|---|---|
| producer ids, in the ledger | `KeyedMap`: SipHash with a secret key. Its rows were already sorted wherever their order mattered. |
| topics' names, in the catalog | `KeyedMap` |
| producer ids of refused batches; topics' names in OffsetDelete | trees |
| groups' names, in two of the clients' quirks | SipHash with a secret key |
| users' names, for turns at the bucket | a tree, as before, by SipHash of the name |
| ids of partitions, topics, tickets and extents | `FxHashMap`, as before. Weir gives them out, and a request's are looked up in the catalog first. |

**Test.** `test_chosen_producer_ids_hold_up_no_shard_of_a_cluster_without_logins`.

**Cost.** Two SipHashes for each idempotent batch at each replica, and one for each look-up of a topic by name. It was not measured. No format changed.
