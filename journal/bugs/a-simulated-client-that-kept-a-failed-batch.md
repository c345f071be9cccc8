# The simulated librdkafka kept a batch that had failed

**How it showed.** `weir-sim replay 77003103 --slow-uplinks` said that a batch was always refused, and a later one acknowledged.

**Cause.** The simulator was wrong. Added shards had shrunk the quota, so the batch was too large for the log, and its producer had been told so several times. The simulated client kept it, and took it for stored when the next was acknowledged.
The real librdkafka reports such a batch as failed, and goes on with the next.

**Fix.** A simulated stock producer gives up when it hears that a batch is too large. Until it hears that, it draws librdkafka's conclusion as before.

**Test.** The seed, and for the real client `test_librdkafka_fails_a_batch_that_is_too_large_for_the_log_though_the_next_is_stored`.
