# A damaged greeting lets one broker speak for another

**How it shows.** Between brokers without a secret, one flipped bit in a greeting made broker 1 take broker 2 for broker 0, which was dead. Its status said that 0 was up and 2 down, and logs had no leader until that connection was broken.
If broker 1 has an empty disk, it counts 2's answers for both voters, and rejoins the catalog without 0. A topic whose only copy was on 0 is then lost for good.
The same was tried for a shard's records, and lost none. This is still open.

**Cause.** A greeting has no checksum (`broker/peers/greeting.rs`), and every later message is taken to come from the broker that it names. With a secret, TLS finds the damage first.

**What was tried.** No cure yet. A greeting may gain a field that older builds ignore, and that could hold a checksum.

**Test.** `test_a_greeting_whose_id_is_damaged_lets_no_voter_answer_for_another` is expected to fail. It loses the topic in about four tries of five, and never did without the flipped bit.
