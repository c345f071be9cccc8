# Filling one write of the log while another is made

**Problem.** `bulk` saturated at 1.06 times the old commit's rate, where 1.5 was wanted. All the peers' sockets were on the first shard thread.

**The sockets now move** as shards do (298e946): the balancer times any task, and a socket registers with whichever thread uses it. That left no shard thread
above 80%, and the log's thread at 93 to 98%. Timers in it showed 45% for the write itself, to a file in memory, and 55% for checksums and the copy into the draft.

| tried, within one run | MB/s | without |
|---|---|---|
| at most 1 MB to a write, so that the draft stays in the cache | 1,092; 1,263 | 1,068; 1,233 |
| 8 MiB in flight for a shard, not 4 | 1,018 | 1,068 |

**So the log was made to overlap the two** (708cc51). With 2 MiB or more waiting, a second thread made each write while the next was filled.
A write still began only when the one before it was durable and marked. The log's model of crashes passed with it, and so did 600 seeds.

| three brokers, `bulk` offered at 2,200 MB/s, in turn | MB/s |
|---|---|
| b583c67 | 841, 1,109, 974 |
| sockets that move | 1,223, 1,167, 1,066 |
| and overlapping writes | 968, 1,211, 1,116 |

**It was removed.** We expected the rate to rise by half, and it did not rise. The second thread was only 13% busy, the log's 75%, and one shard thread 90%. So the next limit was close behind.
We suspect the machine's memory, through which three brokers, the bucket and the generator all copy each byte many times. That was not shown.
The other suspect is that shard thread: by then tasks left one only above 97%, where they had left above 92%. Trying this again with earlier moves is the next experiment.

**A trap in measuring.** In a virtual machine, a first write to a page of a file in memory went at 0.8 GB/s, and a later one at 5.5. A short run of `bulk` mostly measures
the first, unless the machine's memory has been written once beforehand, as it had been here.
