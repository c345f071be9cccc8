# KafkaJS took a refused move for done after a stall

**How it showed.** Of the questions that the fetchers of `admin.setOffsets` send together, the second was read two seconds after the first. The call resolved, though its move back was refused.

**Cause.** A connection that has not committed a second after its first question is [taken for an ordinary consumer's](a-seek-after-describing-the-group.md), and is answered. The commit was on its way, behind that question.

**Fix.** It must also have been refused as many questions as there are brokers. A round has one for each broker at most, and KafkaJS begins the next only once the commits of this one are answered.

**Cost.** A consumer that has described its group, and knows fewer brokers than the catalog does, may use more of its retries.

**Test.** `test_a_refused_move_does_not_resolve_after_a_stall`.
