# Restarts that stock clients do not notice

**Problem.** A rolling restart made franz-go wait 4.2 s, and librdkafka up to 7.9 s when a killed zone returned. `weir bench` shows neither, so `scripts/stock-failures` runs the stock clients.

**Why franz-go waits.** A refusal's hint moves only that partition. One that had no record in the 300 ms for which a stopping broker gave hints then finds it gone, and franz-go reads Metadata at most once in 5 s.

| option | verdict |
|---|---|
| Stay until no client has been refused for a while | Reasoned only. A partition that is written seldom is missed. |
| Refuse without a hint, or hang up | By its source, both wait for the same 5 s. |
| **Stay for 5 s after the last lead** | Built. Its Metadata is then either new enough, or old enough to be read at once. |

Only a broker that franz-go has greeted stays. A stop still ends within Docker's 10 s, so a seal that takes over a second shortens the stay.

| longest wait for an acknowledgement, s | Java | librdkafka | franz-go |
|---|---|---|---|
| nine restarts in 7 s, before | 0.09 | 0.14 | 4.23 |
| nine restarts in 34 s, after | 0.13 | 0.16 | 0.32 |
| a machine is silent for 20 s, before | 26.5 | 26.5 | 20.1 |
| the same, with [the help of its peers](bugs/a-silent-machine.md) | 26.6 | 1.8 | 4.9 |

These are single runs on nine brokers with no other load, and every record was read back. In the last, librdkafka stored 20 records twice, since it is not idempotent by default. franz-go's consumer was 13 s late there, and 1.6 s in the row before, when its producer stood still too.

**A later hand-back.** By librdkafka's backoff, its next attempt may be twice a broker's absence away, and 10 s at most. So a lead returns only after that time.
When a killed zone returned, librdkafka waited 0.13 to 0.14 s in three runs, against 0.16, 0.14 and 1.93. franz-go waited 5 s in one run of three with either build, for a cause that was not found.
That was too few runs to show a gain, so it was first left out. It is now in, since the backoff is certain from the source, and the simulator has run it. The second row above had it too.

**A drain.** The operator switches a broker off as soon as it is retired. So the planner now retires it only 5 s after its last lead, for every client, since it does not know which there are.

**franz-go's floor after a kill.** In its `kgo` package, a refused dial reaches `handleRetryBatches` (`sink.go`), which calls `triggerUpdateMetadata`. For that trigger `updateMetadataLoop` (`metadata.go`) waits until `MetadataMinAge`, or 5 s, has passed since its last reading.
So the floor is 5 s less the age of its Metadata, which is usually nothing. We had taken the 5 s for the floor. But it asks within milliseconds of the kill, was told of no leader, and so had spent its reading.
A broker now holds that request for up to one election timeout. It does so only for franz-go, because other clients' records share the connection.

These are single runs on a very crowded machine, and two where there are two figures. Java's driver could not keep its pace in the runs that are left out.

| longest wait for an acknowledgement, s | Java | librdkafka | franz-go |
|---|---|---|---|
| a leader is killed, before | | 0.55 | 5.41 |
| the same, after | 0.61 | 0.51 | 0.81 |
| a zone is killed, after | 0.35 | 0.33, 0.92 | 5.19, 6.39 |
| that zone returns, after | 0.10 | 0.14, 0.17 | 0.12, 0.20 |
| a drain, before | | 0.28 | 0.46 |
| the same, after | | 0.18 | 0.12 |

**A zone's kill still costs franz-go its 5 s.** Its log shows one reading at the first closed connection, and a refused dial 0.36 s later. Probably the three processes ended that far apart, so that the answer still named one of them.
