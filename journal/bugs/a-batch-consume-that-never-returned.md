# librdkafka's batch consume never returned

Two tests hung in one full run, on a crowded machine. Each had a librdkafka reader of a topic with transactions, while leaders changed.
In one, the stack showed the reader inside `consume(10_000, 0.1)` when the test was ended after 16 minutes. In the other, the chaos run's follower recorded nothing for the last 44 s in which transactions committed, and never ended. No stack was taken there.

No answer of a broker should keep that call beyond its timeout, so we take it for a fault of the client. Its batch call keeps markers in a list of its own, which `poll` does not use. That is our guess, and we have not traced it or tried it on Kafka.

Both readers now use `poll`, through `tests/kits/polling.py`, and check what they did before. Other tests still call `consume`.
