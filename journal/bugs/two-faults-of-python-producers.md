# Two faults of Python producers

**Found by** the independent testers of reports and of producers.

**How it showed.** kafka-python's commit hung after its coordinator was killed. aiokafka got error 45 for every send after an outage. Those testers saw both on Kafka 4.4 too.

**Cause.** The first client never sends its request again. The second leaves a gap in its sequence numbers.

**Fix.** None is open to a broker. It hears nothing from the first, and to accept the second's gap would hide lost batches. Both are on the page of clients.

**Cost.** None.

**Test.** `tests/clients/test_python_producers.py`.

**A second reader, on rolling restarts.** kafka-python hangs in those too. Of five producers, one did with 50 ms between transactions, and all five with a second.
Its `_maybe_send_pending_request` keeps `target_node` when the connection is refused, and so never queues the request again. With that one line mended in a copy, none of five hung.
An idle producer asks nothing, so a broker that stops cannot tell it of the next coordinator.
