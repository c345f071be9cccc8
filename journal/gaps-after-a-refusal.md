# Gaps after a refusal: why a pipelined batch is not told that it is out of order

**The problem.** `scripts/chaos` found one record at two offsets in two of its first three six-minute
runs. Both copies came from one idempotent librdkafka producer, under different epochs. Its
`debug=eos` log gave the cause: batch N was refused (code 6 five times, 19 once), and N+1, pipelined
behind it, got OUT_OF_ORDER_SEQUENCE_NUMBER. That is what Kafka answers, and we had taken it to be
harmless. But librdkafka answers it with a new epoch for the *whole producer*, and sends everything
unacknowledged again from sequence 0, including batches to other partitions that had committed
while their answer was lost. Weir refuses at every election, so it met this far more than Kafka does.

| on a gap behind a refused batch | does |
|---|---|
| librdkafka (source) | new epoch, so duplicates; if the first batch's fate was unknown, it can stop for good |
| franz-go (source) | ignores the answer to any batch but its oldest |
| sarama (source) | has one request in flight; on a gap it fails the records and starts a new epoch |
| Java (from memory of its source) | retries any batch but its oldest; on the oldest, a new epoch |

**Options**, all reasoned about; only the last was built, and it was not enough.
- *Never say "out of order".* A producer that has given up a batch needs that code to start a new
  epoch, and a real loss of data would turn into endless retries.
- *Excuse every gap on a connection and partition from a refusal until the next success.* The same
  endless retries when the refused batch is given up, and each success pays for a look-up.
- *Excuse every gap while a leader is new.* It would also cover a refusal by another broker, but it
  hides real gaps, and we believed that librdkafka waits for what is in flight to the old leader and
  then starts again from its oldest batch.
- **Each retriable refusal excuses the very next batch in sequence, once, on that connection.** That
  batch gets NOT_ENOUGH_REPLICAS ("retry, not written"), which in turn excuses the one behind it.

It lives in the wire (`gaps.rs`), the only place that sees every refusal, even that of a topic which
this broker has not heard of. A success neither reads nor writes it. That needs two things. The shard
tells a batch that skips ahead from an old repeat, so that a leftover excuse cannot cover a repeat.
And excuses expire, because they also cover UNKNOWN_PRODUCER_ID (a new producer whose first batch was
refused), from which librdkafka recovers only if it hears it at its first attempt.

**The wrong guess.** With that in place the same run still started five new epochs in its first five
minutes. Each time the old leader refused N, and 1-6 ms later the *new* leader called N+1 out of order.
librdkafka does wait for N's answer, but can then send N+1 before N is back in its queue (our reading of
its log). The new leader cannot know of the refusal, and a dead one could not tell it. So **a new leader,
or a partition's new shard, excuses one gap for each producer that it inherits**, among that producer's
next five batches. It answers NOT_LEADER_OR_FOLLOWER, which any client expects just then, and the wire
excuses the batches behind it. A real gap there costs one retry before it is called out of order.
The same six minutes (seed 12, 5 brokers, 96 faults) then started no new epoch at all.

**Still as in Kafka.** A batch behind one that was refused for good (too large, invalid) is out of
order. **Not covered:** a producer whose very first batch to a partition went to the old leader.
