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

**Built, and not released: a later hand-back.** By librdkafka's backoff, its next attempt may be twice a broker's absence away, and 10 s at most. So a lead returned only after that time.
When a killed zone returned, librdkafka waited 0.13 to 0.14 s in three runs, against 0.16, 0.14 and 1.93. franz-go waited 5 s in one run of three with either build, for a cause that was not found.
That is too few runs to show a gain, and the simulator has not run it. The second row above had it too.

**Not done.** A killed leader still costs franz-go up to 5.2 s. A drained broker retires without such a stay.
