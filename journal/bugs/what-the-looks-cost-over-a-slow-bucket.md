# Over a slow bucket a log holds twice as much as it did

**Who found it.** The independent tester of the record.

**How it showed.** One producer wrote as fast as it could to a shard whose brokers had logs of 128 MiB. Each pair ran once, side by side.

| the bucket's p50 and p99 | 3e6cb107 | 51f1e749 |
|---|---|---|
| 800 ms, 2 s | 7.8 MB/s | 3.2 MB/s |
| 200 ms, 2 s | 12.7 MB/s | 5.3 MB/s |

Commit `3554dee9` ran `peak-minute` in turn with `3e6cb107`, three times each, with logs of 4 GB. The bucket answered with a p50 of 200 ms and a p99 of 2 s. Every run acknowledged all 300 MB/s without an error.

| figure, by round | `3e6cb107` | `3554dee9` |
|---|---|---|
| ack p99, ms | 19.8, 12.6, 11.8 | 3,586, 27.1, 14.5 |
| cores | 14.9, 14.3, 14.3 | 16.6, 15.8, 16.4 |
| most unsealed MB | 3,229, 1,953, 2,943 | 7,219, 4,217, 4,082 |

So about twice as much was unsealed there too.
In one run of three, producers waited for up to 5 s. Requests rose from 158,000 a second to between 234,000 and 375,000 in every run, as they do when hosts give back their leads.
A host does so once a log is 60% full. The brokers' logs were not kept, so that cause is inferred.

**Cause,** from reading. A log drops a range only once it is archived. Since [a seal counts only when its objects have been found](an-endpoint-that-leads-elsewhere.md), each segment of the archive takes three round trips where it took one.
Two of them wait for the slowest of several requests, and a seal first waits for the segment before its own. That entry had counted the round trips, but the peak had been timed only over a bucket without latency.

**Verdict.** This is the price of that fix, and it is kept. Nothing was tuned, and no cure was tried. The looks for one segment could run beside the writing of the one before.
Logs of the default 64 GB were not measured. They have sixteen times the room of those that were.
