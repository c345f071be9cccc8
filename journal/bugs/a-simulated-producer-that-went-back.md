# A simulated producer went back to an earlier leader

**How it showed.** At 964a6ff3, `weir-sim run --from 7313697 --seeds 1 --wild meanwhile,hurry-lost` failed with "the oldest batch of Librdkafka producer 32769, 1262, is StaleSequence". It was one seed of 3,759.

**Cause.** The leader had stored two batches. Then a shard was revived, at which the simulated producer hangs up and forgets its leader. It learned an earlier one from a broker that lagged, and sent both there.
They lay there for 0.7 s, while it had over a dozen later batches acknowledged by the true leader. Its next retry was then of none of the last five, and no leader had changed since.

**The simulated client is wrong, and the broker right.** Each batch was stored once, and P3 promises an offset only for the last five. librdkafka would not have sent that retry: it takes a later batch's acknowledgement for that of the earlier ones.
The simulated one sends it only so that its offset is checked too.

**It is left as it is**, so a fresh seed can fail in this way. None that the tests run does.

- To excuse the refusal of a batch that went back, and was overtaken by five, passed that seed. But it is less strict: such a batch may be among the last five of an earlier leader, and is then owed its offset. So that was not kept.
- The right cure is for `notice_a_disaster` to keep the leader's epoch. That changes the course of runs that have a disaster, and so what the tests' seeds cover. It was not built.
