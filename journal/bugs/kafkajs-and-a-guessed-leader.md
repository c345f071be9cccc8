# KafkaJS dropped records after a guessed leader

**How it showed.** Of eight KafkaJS producers that began at a broker that was cut off, two reported records as sent that no broker had taken. No leader changed meanwhile.

**Cause.** To [send KafkaJS away](clients-of-a-broker-that-is-cut-off.md), the broker named a random replica for each shard. One guess was right, and another wrong.
KafkaJS's retry skips a broker that has taken its part of a `send`, even if that one turns out to lead the rest.

**Fix.** One answer names the same broker for every shard whose leader is unknown, so a wrong guess fails the whole `send`. No guess stands beside a leader that only a peer hears.

**Cost.** Without idempotence, the retry stores again what the guessed broker did take, as after any refusal of a part of a request.

**Test.** `test_kafkajs_drops_no_records_when_it_is_sent_away`.
