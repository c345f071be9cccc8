# Two faults of Python producers

**Found by** the independent testers of reports and of producers.

**How it showed.** kafka-python's commit hung after its coordinator was killed. aiokafka got error 45 for every send after an outage. Those testers saw both on Kafka 4.4 too.

**Cause.** The first client never sends its request again. The second leaves a gap in its sequence numbers.

**Fix.** None is open to a broker. It hears nothing from the first, and to accept the second's gap would hide lost batches. Both are on the page of clients.

**Cost.** None.

**Test.** `tests/clients/test_python_producers.py`.
