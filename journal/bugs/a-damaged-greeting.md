# A damaged greeting lets one broker speak for another

**How it shows.** Between brokers without a secret, one flipped bit in a greeting made broker 1 take broker 2 for broker 0, which was dead. Its status said that 0 was up and 2 down, and logs had no leader until that connection was broken.
If broker 1 has an empty disk, it counts 2's answers for both voters, and rejoins the catalog without 0. A topic whose only copy was on 0 is then lost for good.
The same was tried for a shard's records, and lost none.

**Cause.** A greeting has no checksum (`broker/peers/greeting.rs`), and every later message is taken to come from the broker that it names. With a secret, TLS finds the damage first.

**Fix.** A greeting ends in a field with the CRC32C of all before it. It is written whatever the cluster version, as the build's name is, since an empty disk knows none and older builds ignore the field.
A greeting without it is taken for an earlier build's only if it has no unknown or repeated field. A first try had a flag that announced the checksum, and two flipped bits got past that.

**Cost.** Six bytes a connection. A greeting to or from an earlier build is still unchecked.

**Tests.** `test_a_greeting_whose_id_is_damaged_lets_no_voter_answer_for_another` lost the topic in about four tries of five without the fix. `no_two_flipped_bits_make_a_greeting_say_something_else` tries every pair.
