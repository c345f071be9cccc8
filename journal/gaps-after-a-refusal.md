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

**Options**, all reasoned about; only the last was built.
- *Never say "out of order".* A producer that has given up a batch needs that code to start a new
  epoch, and a real loss of data would turn into endless retries.
- *Excuse every gap on a connection and partition from a refusal until the next success.* The same
  endless retries when the refused batch is given up, and each success pays for a look-up.
- *Excuse every gap while a leader is new.* It would also cover a refusal by another broker, but it
  hides real gaps, and librdkafka does not need it: after an error, a lost connection or a new leader
  it waits for what is in flight and starts again from its oldest batch.
- **Each retriable refusal excuses the very next batch in sequence, once, on that connection.** That
  batch gets NOT_ENOUGH_REPLICAS ("retry, not written"), which in turn excuses the one behind it.

It lives in the wire (`gaps.rs`), the only place that sees every refusal, even that of a topic which
this broker has not heard of. A success neither reads nor writes it. That needs two things. The shard
tells a batch that skips ahead from an old repeat, so that a leftover excuse cannot cover a repeat.
And excuses expire, because they also cover UNKNOWN_PRODUCER_ID (a new producer whose first batch was
refused), from which librdkafka recovers only if it hears it at its first attempt.

**Still as in Kafka.** A batch behind one that was refused for good (too large, invalid) is out of
order. So is one whose predecessor went to another broker, which Java and franz-go retry.
