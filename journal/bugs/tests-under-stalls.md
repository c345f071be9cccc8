# Which tests an unplanned election upsets

**The problem.** A busy machine can stall a broker for long enough to cause an election. A test that assumes there is none then fails by chance.

**Method.** At 4419f1ec the system tests ran once with a broker stopped for 0.5 to 0.8 s about every 4 s. The chaos runs and the expected failures were left out. 54 failed.

**What was mended.**

- About twenty waited for leads to come to rest, which they rightly never do while the stalls go on. `--stalls` now doubles the wait after each.
- Nine failed because librdkafka's admin client went on asking a former coordinator. The observer now makes a new client.
- kafka-go lost records, since its default is `acks=0`. It now writes with `acks=all`, and its default is tested on a single broker.
- franz-go's program ended at an error after which the client joins again by itself. Four tests did not repeat a request, or did not wait for a stall to end.
- One demanded a read from the bucket of a range that was still in memory. It now demands that the client's own fetch is served from the bucket.

**A second run.** At 88417794, with the doubling waits and beside a load of 60 to 250 on 32 cores, 21 of 1,434 failed.

- Five took a broker's hang-up for a failure. The kit now creates topics in one place, which asks once more, and two readers of raw answers try again.
- KafkaJS dropped a partition's records, which is its own fault at a change of leader. Those are sent once more.
- The scrubber's test spoiled a record that a new leader had sealed. It failed 2 of 6 runs under stalls, and none of 8 with the bucket down meanwhile.
- Four looked once at something that an election changes for a moment. They now wait for the same condition.

A second reader found the first form of these too loose. The resending, the listing and the wait for ACLs now need proof of an election, and a count of orphans is exact again.

**Tests that forbid an election.** Both cases of the neighbour who tries everything failed in one full run, within seconds of each other. One of those clusters had held elections before its attack began.
At a load of 43 the same attack held no acknowledgement for 80 ms, so we blame the machine. But to excuse every election would leave these tests nothing to show.

`kits/elections.py` asks the kernel instead. An election passes only if, just before it, a broker's thread was ready or stopped for 150 ms of about 500 without getting a processor. Work and waits for a lock do not count.
An election that a cut link caused was refused in 2 of 2 runs. The price is that a saturated machine can also hide an election that Weir caused. One with cores to spare cannot.

- The neighbour, the chosen producer ids, the log of single records and the leads that come to rest use that rule. After an election an offset may be ahead only by the writes whose answers left that open.
- The throttle's test finds in the objects' keys which uploads a leader of another term repeated. Exactly those may be orphans.
- The flood of creations and the test of added shards ask again only after an election that a broker has logged.
- The scripted producers lose their request at whichever broker gets it, or first wait for a moment without an election. A muted leader that is deposed hangs up on Java, which could not hear of it otherwise.

Under `--stalls`, seven of these cases failed 7 of 21 runs before, and none of 35 after. The rule then watched only the threads that run Raft. It now watches all, since any may hold a lock that those need.

A second reader showed that the elections of a cluster's start excused any hang-up in its first seven seconds. Under that rule, such an answer now needs a stall or an election of its own.

Such elections are rare without a heavy load on the cluster itself. An idle one had none in nine minutes beside a full run, at a load of up to 209.

**What is left.** Some other tests use one connection, or count orphans. KafkaJS's scripted sends can still meet a second new leader.
Three tests demand that kafka-go's consumer repeats nothing, and two that a producer which gives up quickly does not fail. An election can still fail each of these.
Under stalls, a shard whose history a fork had sealed over once took a record just after the catalog's revival. Its leader's catalog probably lagged, but that [was not shown](a-forked-shard-that-took-a-record.md).
