# A seek that KafkaJS overwrote

**Who found it.** A full run of the tests on a busy machine.

**How it showed.** `test_a_client_seeks_by_time[kafkajs]` got too few records in 120 s. There was no election, and KafkaJS logged no error.

**Cause.** KafkaJS seeks by committing the offset and reading it back. Its fetcher for each other broker looks up the same partition, and finds the end. If both answers are handled in one turn, the older can win.
With the client's answers released together, the test failed in the same way. Nothing recorded of the first failure proves that it took this path.

**Fix.** The test's program seeks with `autoCommit: false`, which sets the position directly. With those released answers it then passed twice. Its assertions are the same, and it now prints the offsets that its search found.
