# One skipped batch cost KafkaJS its idempotence for good

**How it showed.** A producer's send overtook another at a change of leader. From then on the partition stored each of its retries twice, however much later, and though it awaited each send.

**Cause.** [The sign that its sends overlap](kafkajs-reuses-acknowledged-numbers.md) was a flag that nothing cleared. A service that writes every day is never forgotten.

**Fix.** The row counts down the seconds for which the skipped batch may still be in flight. It gets the ten minutes that any request gets, and an hour more, since a batch is dated by the start of its range.
Each skip starts the count again.

**Test.** `a_producer_that_skipped_ahead_long_ago_has_its_retries_known_again`.

**Cost.** A row is no larger in memory, and two bytes larger in a checkpoint while it counts. The guard against a lost record assumes that KafkaJS gives a request up within ten minutes, as the other sign does. Its default is 30 s.

Cluster version 7 has [another rule](../fewer-exceptions-for-sequences.md), which ends what is left here.
