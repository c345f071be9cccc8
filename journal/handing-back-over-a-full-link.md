# Handing a lead back over a full link

**Problem.** On crowded hosts every broker stops now and then. `scripts/limp hiccups` stops the next one for half a second, every 5 s. With nine brokers on one
8-core machine, and links too thin for three shards, about half of the runs never recovered: waits grew to 20, 40 and 80 s, while processors idled.

```sh
scripts/limp --scale 0.08 --links 30 --lasts 60 --set seal.size=64MiB hiccups
```

**The wrong guess** was a recent change, since the first nine runs had four such collapses with the new build and none with 053ae81. We suspected the small ranges
for laggards, and the threads that follow the load. But twelve more runs had 053ae81 collapse twice in three. It also happened with one thread of each kind, with a slower
pace of entries, and with no verdicts at all.

**The cause** was in one run's logs. Two hiccups in a row left one broker with all three shards of its trio, and its link filled. Its followers were then seconds behind.
It tried to hand back again and again, but a transfer had 300 ms in which to bring the transferee level. Each failure let the waiting producers fill the queue again.

| option | |
|---|---|
| a longer timeout | A transferee that has just died would stop a healthy shard for that long. Reasoned only. |
| double it after each failure | The same, less often, and the first few tries are wasted. Reasoned only. |
| let the transferee campaign while it is behind | It loses whenever the third voter is ahead of it. Reasoned only. |
| **stop the clock while entries are still being committed** | Chosen. A new entry would only queue behind those, so waiting costs producers little. On a healthy link nothing changes. |

Twelve machines each ran both builds, six in each order. Their p99 without the fault was 110 to 290 ms, since they had no processor to spare.

| ack p99 over the run, s | median | all twelve |
|---|---|---|
| before | 3.6 | 1.2, 1.5, 2.6, 3.0, 3.1, 3.6, 3.7, 3.9, 4.3, 4.8, 9.2, 21.8 |
| after | 1.6 | 0.7, 0.7, 1.1, 1.3, 1.6, 1.6, 1.6, 1.6, 1.7, 2.1, 2.7, **14.3** |

**What is left.** Two of the twelve runs still had a wait of over 25 s, and we have not found why. Nothing stops an election from giving one broker a third shard.
