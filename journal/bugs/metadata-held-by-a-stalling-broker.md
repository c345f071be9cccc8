# A broker that kept stalling held librdkafka's Metadata at the healthy ones

**Found by** the independent tester of moves and fetches.

**How it showed.** A broker that stood still for 0.7 s in every 0.9 had lost its leads. Each Metadata request of librdkafka to a healthy broker still took 3 s, for as long as the stalls went on.

**Cause.** [The cure for a stall of a second](a-leader-that-stalled-for-a-second.md) waits until the woken broker has run for 400 ms. Each new stall began that wait again.

**Fix.** Clients wait for one waking only.

**Test.** `a_deposed_leader_is_displaced_until_it_is_missed_or_has_had_time_to_refuse_its_clients`.

**Cost.** A producer without idempotence can still reorder if its leader stalls again before it has refused what it holds.
