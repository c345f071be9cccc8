# Bringing clients back from a silent machine

What was built here has been [deleted again](help-that-stalled-healthy-partitions.md), and the reordering [has been fixed](a-successor-beside-a-listed-leader.md).

**The problem.** A leader that is frozen or off is replaced in half a second, but it closes no connection. Its clients wait out their own timeouts: 30 s for Java, and 60 s for librdkafka.
Only the surviving brokers can speak to them, and a response can only concern what was asked.

**Method.** Three brokers, one of them stopped with SIGSTOP, and several producers and consumers of each stock client on its defaults, each on a topic of four partitions.
A client is back once it has been served on every partition. A producer either *streams*, or *waits* for each round of records before the next. The machine was busy, and each run lasted 8 to 14 s.

| clients that came back | nothing | survivors hang up on all at 1.7 s | what was built | HAProxy |
|---|---|---|---|---|
| librdkafka, streaming producer | | | 12 of 12, by 2.0 s | |
| librdkafka, waiting producer | 0 of 2 | 7 of 13 | not helped | 3 of 3, by 1.8 s |
| librdkafka, consumer | 0 of 2 | 13 of 13, by 3.3 s | 20 of 20, 18 by 3 s | 3 of 3, by 2.7 s |
| kcat, consumer | 0 of 2 | 3 of 3 | 8 of 8, by 2.7 s | 3 of 3, by 1.7 s |
| kafka-python, consumer | 0 of 2 | 13 of 13 | 8 of 8, by 2.9 s | 2 of 3 by 2.2 s, and one exited |
| aiokafka, consumer | 0 of 2 | 8 of 13 | 4 of 8, by 2.2 s | 3 of 3, by 1.7 s |
| franz-go, streaming producer | | | 4 of 12, by 1.8 s | |
| franz-go, consumer | 0 of 2 | 5 of 13, in 4 to 7 s | not helped | 3 of 3, by 1.9 s |
| Java and KafkaJS | 0 of 8 | 0 of 12 | not helped | 12 of 12, by 2.2 s |
| sarama, consumer | 0 of 2 | 0 of 3 | not helped | 3 of 3, by 3.9 s |
| kafka-go | in 10 to 12 s | the same | not measured | producers by 5.1 s, consumers by 2.1 s |
| the other waiting producers | 0 of 8 | 0 of 42 | not helped | 12 of 12, by 1.8 s |

**Why they differ.** A client must do two things: read Metadata again, and give up the requests that it has at the silent broker.
librdkafka 2.16 and franz-go drop a broker that has left Metadata, with its requests. The other producers keep their batches there until they time out.
Each client asks a broker of its own choice for Metadata, and that may be the silent one.

**What failed.** Hanging up on producers. librdkafka asks for Metadata on a connection that is open, and after a hang-up the silent broker's is the likeliest.
Four hang-ups in a row helped 5 of 10, and hang-ups at random moments 1 of 8. After NOT_LEADER_OR_FOLLOWER it came back every time.

**What was built.** A broker notices that a leader has gone silent and has successors (`broker/silent_leaders.rs`). Within the next 300 ms it closes the fetching connections of the clients that this helps.
It refuses one produce of a librdkafka or franz-go producer that has sent within the last second, and then closes that connection, so that no later batch overtakes the refused one (`kafka/quirks/silent_leaders.rs`).
Idle connections, those of transactions, groups and admin clients, and all other clients are left alone.

**No harm to the other partitions.** librdkafka is not idempotent by default, and a socket that is closed with requests unread is reset, which could take acknowledgements with it. So the broker ends only its own half, and discards what still comes.
Nine plain producers each sent 9,000 records a second through a freeze: four on their defaults, four with `linger.ms=0` and one with `retries=0`. The partitions of the surviving leaders had no duplicate, no reordering and no failed record.
That was so on loopback with a plain close too, so the half close rests on reasoning. Even with `retries=0`, librdkafka sent the refused batch again.

**The silent leader's own partitions can be reordered, without idempotence.** That showed in 1 of 240 runs on two crowded cores, and in none of 60 on free ones. In both its partitions, the newest records came before those that had been waiting at the frozen broker.
When a partition changes brokers, librdkafka waits for its requests at the old one only if it is idempotent (`RD_KAFKA_OP_PARTITION_JOIN` in `rdkafka_broker.c`). Otherwise it sends the next records at once.
Its own mock cluster shows that without Weir. With a request held at the old leader, 2.16 reordered in 4 of 26 runs where Metadata named a successor and still listed the old broker. It reordered in none of 26 where the same Metadata left that broker out, and in none of 52 with idempotence.
Weir's Metadata is of the first kind for about a second: in three freezes it named the successor after 0.3 to 0.4 s, and left the frozen broker out after 1.4 to 1.5 s. So the likeliest cause is a Metadata from that second, though the run that failed was not traced.
Our first guess was wrong: the client drops a broker that Metadata leaves out before it reads the leaders.
Left alone, it would have waited for 60 s. Neither librdkafka nor Weir promises a plain producer its order through a retry, so the help stays.

**Not built: REBOOTSTRAP_REQUIRED (KIP-1102).** By its source, Java 4 closes every connection at that error in Metadata, and so would leave the silent broker. But it then knows only its bootstrap addresses.
If it draws the silent machine from them, all its partitions stall, where a third did. If that is its only address, it is down until the machine returns. No broker can know a client's addresses, so this could only be a setting.

**HAProxy** was tried with a configuration that is not shipped. It checks `/healthz`, and ends a broker's connections after two failures. That needs nothing of the client, so it is the answer for the rest.
In a later run, whose producers had only just started, franz-go took 5.3 s and kafka-go 12.4 s. The other seven took 1.3 to 1.8 s.

**With that broker's packets dropped too,** six streaming producers and six consumers of librdkafka were all back by 1.9 s, and three of franz-go's six producers by 2.0 s.
Behind HAProxy, two of each client were back by 2.4 s, except sarama's consumers (3.9 s) and the producers of kcat (4.5 s), franz-go (6.7 s) and kafka-go (6.9 s).

**Tests.** `tests/clients/test_silent_brokers.py`.
