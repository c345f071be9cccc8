# A consumer's quota put sarama out of its group

**Who found it.** The independent tester of the quotas' fixes.

**How it showed.** Twelve sarama consumers shared 20 kB/s for a minute, and lost their partitions 14 times. On Kafka they did so 13 times.

**Cause.** sarama sends its heartbeats on the connection of its fetches. They waited behind a held fetch, and then for as long as the response told sarama to wait.

**The attempt.** A queued heartbeat ends a fetch's hold. A consumer is told to wait for 2 s at most, since the broker holds it to its rate anyway.

**Test.** `a_consumers_quota_keeps_no_heartbeat_back_for_long`. It sends a heartbeat behind a fetch, which sarama never does.

**Cost.** A consumer far above its quota makes more empty fetches.

**Why that is no cure.** The independent tester of this change ran the first case twice more. The members were put out 10 and 4 times, against 18 times before the change, and never at 20 MB/s.
By that tester's reading, sarama 1.62 locks its connection for a whole round trip. So no heartbeat is ever queued behind a fetch, and the hold of 5 s remains. Only the limit of 2 s helps.

**Fix.** A fetch is held for 1 s, and a consumer is told to wait for 1 s. The rate still holds, since the next fetch keeps its place in the line.
`test_a_shared_quota_puts_no_sarama_consumer_out_of_its_group` runs 24 real members, and failed three times of three before. A lone sarama that read a record twice in `test_a_consumer_whose_quota_leaves_its_fetches_empty_skips_nothing` probably had the same cause.
