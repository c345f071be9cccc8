# librdkafka's batch consume never returned

Two tests hung in one full run, on a crowded machine. Each had a librdkafka reader of a topic with transactions, while leaders changed.
In one, the stack showed the reader inside `consume(10_000, 0.1)` when the test was ended after 16 minutes. In the other, the chaos run's follower recorded nothing for the last 44 s in which transactions committed, and never ended. No stack was taken there.

No answer of a broker should keep that call beyond its timeout, so we take it for a fault of the client. Its batch call keeps markers in a list of its own, which `poll` does not use. That is our guess, and we have not traced it or tried it on Kafka.

Both readers now use `poll`, through `tests/kits/polling.py`, and check what they did before. Other tests still call `consume`.

## The cause

**That guess was wrong, and `poll` is no cure.** The independent tester of clients ran 75 consumers through about 260 faults, and six stopped for good with the same two stacks. Transactions played no part.

- librdkafka's main thread handles a failed OffsetForLeaderEpoch with the partition's lock held, and then wants the client's lock for writing.
- The thread of a broker that has left Metadata holds the client's lock for reading, and wants the partition's lock.

One event starts both. The client drops a broker, which fails the request that was waiting for it. librdkafka's [issue 5476](https://github.com/confluentinc/librdkafka/issues/5476) is open, and has the same stacks.

We disassembled the published libraries. 2.12.2, 2.16.2 and 2.17.0 have both orders of locking. The function that takes the second order is in 2.10.0, and not in 2.8.2.
With the client's debug log on, that event came twice in 84 meetings of a consumer with a fault. In the one that we read, a lead had just gone to a broker to which the client had not yet reconnected, and that broker then froze.

**What was not done.** The tests stay on 2.16.2, because 2.8.2 lacks the finished protocol of KIP-848. A broker cannot avoid the event, unless it keeps a dead broker in Metadata, and clients would then wait there. So a run of the tests can still meet it.

**What was done.** docs/clients.md tells users. `tests/hangs.py` ends a worker within four minutes of such a deadlock, and prints the library's stacks. It does not watch clients in other processes.
