# A cold read of a deleted topic passed over records

**How it showed.** The simulator: "I9: a read of 2/1 skips from 2 to 10". The partition had moved at offset 10, and its topic was deleted between the shard's answer and the cold read.

**Cause.** A deleted topic's index is forgotten one shard at a time. The read found only the later shard's extents, and took the gap for a hole.

**Fix.** A cold read, or a search by time, begins only with a catalog that still has the partition. The simulator's consumer, which stands in for the broker's fetch, takes its index in the same way.

**Cost.** None.

**Test.** `every_promise_holds_when_one_broker_has_a_smaller_log` found it, at seed 406. What a seed does changes with the code, so `a_deleted_topic_is_not_read_by_what_is_left_of_its_index` holds the rule.
