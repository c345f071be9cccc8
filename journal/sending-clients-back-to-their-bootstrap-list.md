# Sending clients back to their bootstrap list

**The problem.** A broker that is cut off from its peers [hangs up on a client](bugs/clients-of-a-broker-that-is-cut-off.md) that has asked it in vain for 2 s.
Metadata v13 (KIP-1102) has an error that looks made for this, REBOOTSTRAP_REQUIRED. The client forgets every broker, and starts again from its bootstrap list.

**Method.** Three brokers had one shard, whose leader was cut off under a running producer and consumer. Two seconds later the producer was given 20 records.
Each cell has the seconds until the consumer had read them, in three runs on a crowded machine. A dash is a run that had not ended after 25 s.

| the error is sent | the bootstrap list has | Java 4.4 | librdkafka 2.16 | franz-go |
|---|---|---|---|---|
| never | every broker | 1.0, 4.5, 4.5 | 3.5, 4.4, 5.5 | 2.7, 7.7, 12.7 |
| never | only the cut-off broker | 4.5, 4.5, 4.7 | 3.5, 4.3, 4.3 | 2.7, 2.7, 7.7 |
| never | only an address that has died since | 1.0, 4.3, 4.3 | 3.6, 5.5, 5.5 | 2.7, 2.7, 13.0 |
| at once | every broker | 1.0, 1.0, 1.2 | 1.1, 1.5, 1.5 | 2.7, 2.9, 7.7 |
| at once | only the cut-off broker | 0.8, –, – | –, –, – | 2.6, –, – |
| before the hang-up | every broker | 0.9, 3.6, 3.7 | 4.2, 4.6, 7.5 | 2.6, 2.7, 2.7 |
| before the hang-up | only the cut-off broker | 0.9, 0.9, 1.2 | 4.5, 5.2, 9.2 | 2.7, 2.8, 13.0 |
| before the hang-up | only an address that has died since | 3.4, –, – | –, –, – | 2.7, 2.7, 2.7 |

**Decision.** Weir serves v13, and never sends the error. Sending it saves some clients about 3 s, but it leaves others without the healthy brokers that they knew of.
That happened in 7 of 9 runs with one variant, and in 5 of 9 with the other. Without the error, all 27 runs recovered. No broker can know a client's list, so it cannot choose.

[The patch](patches/rebootstrap.patch) has both variants.
