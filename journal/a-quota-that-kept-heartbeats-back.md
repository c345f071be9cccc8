# A consumer's quota put sarama out of its group

**Who found it.** The independent tester of the quotas' fixes.

**How it showed.** Twelve sarama consumers shared 20 kB/s for a minute, and lost their partitions 14 times. On Kafka they did so 13 times.

**Cause.** sarama sends its heartbeats on the connection of its fetches. They waited behind a held fetch, and then for as long as the response told sarama to wait.

**Fix.** A queued heartbeat ends a fetch's hold. A consumer is told to wait for 2 s at most, since the broker holds it to its rate anyway.

**Test.** `a_consumers_quota_keeps_no_heartbeat_back_for_long`.

**Cost.** A consumer far above its quota makes more empty fetches.
