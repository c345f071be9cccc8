# Duplicates from an out-of-order error after a refused batch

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

**Still too narrow.** That excuse lay in the record of a *known* producer, so it missed a producer whose very first batch to
a partition, or first of a new epoch, went to the old leader. Two attempts to provoke that with librdkafka 2.16 failed, in 82
failovers. The race needs the client to know the new leader while its batch still waits at the old one. So: pause the leader,
let 16 fresh producers send first batches to it and refresh their metadata, and wake it while they send more. That gave 19
gaps called out of order in 29 failovers, and none with the rule as it now is (`shard-machine/leader/takeover.rs`):
**whoever takes over a partition excuses each producer's first gap in it.** It needs nothing in the ledger.
At first it also dropped the count of five batches, and so blamed a real gap on a failover of any age. The count is back, at no cost
to a write: the ledger knows where a producer's fifth-last batch lies, and the leader where it took over.

- *Excuse every first gap, whoever leads,* is simpler still. It was rejected because Kafka calls a plain gap out of order at once.
- *UNKNOWN_PRODUCER_ID is excused for only 3 s.* Once a partition has forgotten anybody, a new producer with a lower id looks
  forgotten too. But against librdkafka's mock broker, 59 alone was survived, and 6 or 19 followed by 59 was fatal. So an
  excuse without a limit would stop every producer that really was forgotten, after any change of leader.

**Still as in Kafka.** A batch behind one that was refused for good (too large, invalid) is out of order.
**What remains:** a new producer that looks forgotten, and overtakes its own first batch more than 3 s after the takeover, starts a
new epoch. One that really was forgotten, and writes within those 3 s, stops with an error. That is the better side to
err on: without the excuse the price is a silent duplicate, and such a producer stops anyway if its first attempt goes to the old leader.

**One module for all three rules.** The excuses, the leader's list of refused batches and the ledger's count of attempts now lie together in `shard/gaps/`. We looked for one rule to replace them, and found none.
The ledger never sees a batch that was refused before it was proposed. The leader forgets its refusals at an election, and never sees one for an unknown topic. Only the connection sees those, and it cannot decide what is stored.
