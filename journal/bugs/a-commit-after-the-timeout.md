# A pause of one broker ended a Kafka Streams application

**Who found it.** The independent tester who read other brokers' bug reports.

**How it showed.** A transaction's coordinator was paused for 13 s, and Streams shut down with InvalidTxnStateException.

**Cause.** The new leader timed the transaction out. Under KIP-890 the commit that followed was taken for a repeat with another decision.

**Fix.** It is answered PRODUCER_FENCED, as in the classic protocol and in Kafka since KAFKA-20785. Neither refusal changes the ledger, so replicas of different builds still agree.

**Cost.** None.

**Test.** `a_commit_that_comes_after_the_timeout_is_fenced_in_either_protocol`.
