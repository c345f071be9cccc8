# A test logged in before the port had opened

**How it showed.** On a busy machine, `test_a_broker_is_ready_only_once_no_password_needs_the_old_secret[True]` had its first login's connection refused.

**Cause.** After a restart the test waited only until the status showed every replica in sync. The broker's shard had a leader 22 ms before its Kafka port opened, and nothing promises the other order.

**Fix.** The test was wrong. Each restart in that file now waits for the port as well. Every login must still succeed at its first try.

**Test.** `wait_until_serving` in `tests/security/test_changing_the_secret.py`.
