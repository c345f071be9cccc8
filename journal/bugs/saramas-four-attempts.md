# sarama ran out of attempts when a new leader did not know it

**How it showed.** After a restore, or an eviction and a rolling restart, one idempotent sarama producer in twenty or fifty failed a send with error 20.
It failed `test_a_producer_carries_on_after_a_restore` about once in fifty runs.

**Cause.** A new leader wants three attempts of a producer that it does not know. sarama makes four, and a dead connection can take two: one on the wire, and one
that fails with "broker not connected" because its refresh of the metadata has closed the connection again.

**Fix.** The attempts only show that a batch has overtaken none, and sarama never has two in flight for a partition. It names itself in ApiVersions, its producer id
then says so, and the ledger takes its batch at once.

Wanting only two attempts of everybody was rejected. It leaves sarama none to spare, and the third is what keeps librdkafka from losing records at a change of leader.

**Test.** `test_no_sarama_producer_fails_a_send_after_a_restore`, in `tests/clients/test_idempotence.py`.

**Cost.** Cluster version 4. Such an id takes nine bytes in the log and the bucket, and not two or three. A producer that got its id earlier, or does not name itself, is treated as before.
