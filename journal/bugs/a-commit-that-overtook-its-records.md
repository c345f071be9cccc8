# Java's commit overtook its records, and the answer ended the producer

**Who found it.** CI, by chance, in `test_a_connect_source_writes_each_line_once_while_it_and_the_brokers_are_killed`.

**How it showed.** A restarted Connect worker's task died of INVALID_TXN_STATE, while no broker had a fault.

**Cause.** Our first guess was a produce, refused by the guards against late writes. But the error had the code's own text, and a produce gets a message from Weir.
The coordinator's log ended with a commit at epoch 202 and another at epoch 203, and nothing was added between them.
Java's network thread first looks whether any batch is unsent, and then takes the next request. If it loses the processor in between, while the application sends and commits, EndTxn leaves first.
Under KIP-890 only a write opens a transaction, so there was none to commit. With the thread held at that point, Kafka 4.4 ends the producer with the same two lines in its log.

**Fix.** The coordinator's leader answers such a commit with CONCURRENT_TRANSACTIONS once. Java then sends its records, and the commit behind them. A second commit of nothing gets Kafka's answer. The ledger's rule is unchanged.

**What remains.** A commit that overtakes only some of the records succeeds without them, as it did on Kafka 4.4. Nothing in it shows that.
A broker could only refuse every commit once, which would add the client's `retry.backoff.ms` of 100 ms to each. `flush()` before the commit prevents it at no cost, so it is on the clients' page.

**Cost.** A commit of nothing is refused one retry later.

**Tests.** `a_commit_that_overtakes_its_first_write_is_asked_for_again`, `test_java_outlives_a_commit_that_overtakes_all_its_records`.

**A suspicion that was wrong.** The coordinator notes its refusal only in memory, and gives it once. So the cure might have failed if that answer was lost.
It holds, also if the coordinator restarts: Java sends its records before it repeats the commit. `test_java_outlives_such_a_commit_though_its_connection_breaks_before_the_answer` passed with no change to the broker.
