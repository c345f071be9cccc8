# Beside version 4, on a busy host

[The table](runs-of-earlier-commits.md#against-cluster-version-4) has the medians of these runs. At a781dbbd, `peak` took 12.0 cores, where it took 13.9 [halfway](halfway-to-twice-the-speed.md) and 9.6 were wanted. It made a quarter of b988c235's PUTs.

**The host spoiled the latencies.** It took 250 to 792 processor seconds from each round, against 6 to 42 in five of the six rounds before.
The p99 of b988c235 at `peak` rose from 26.5 ms to 89.5, and ours from 10.0 to 19.4. The ratio so fell from 0.38 to 0.22 because its denominator got worse, and we count no such target as met.
These runs cannot tell how much of our own rise is the host's, and how much is the code's.

**It bent the cores too.** The same b988c235 took 16.2 cores at `peak`, where it had taken 19.1. Probably a starved cluster gets fewer and larger requests. Some of our fall from 13.9 may have the same cause.

**The worst runs.** One of `peak-keyed` had a p99 of 226 ms. One of `peak-thrice` fell behind, with a p99 of 8.9 s. The old build had runs as bad, and none was profiled.

**Beside a light producer.** The lines `beside-light` are of `scripts/bench --beside neighbours/light peak`, in the first two rounds. It cost 1.4 and 0.6 cores more than the same round's `peak`.

**Unexplained then, and gone since.** `scripts/compaction-figures peak` gave [a p99 of 223 ms](runs-of-compaction-and-transactions.md#compaction) at 050d826d on a quiet host, even with nothing being compacted.
In single runs on a crowded machine, `peak` gave 21 ms, and 32 with `balance.gather=false`. When a Java producer of 200 records a second started beside it, it gave 85, some leads moved, and requests rose from 156,000 a second to 220,000.
Leads that are partly spread are therefore a suspect, and no more than that.

**Not in these runs:** `lone`, `tenth-fleet`, `peak-jump`, `peak-kill`, the ceiling on `bulk`, thin links and disks, and five minutes with the logs on a disk.

## Every run

Latencies are p50/p99/p99.9 in ms. Then come the longest gap, the generator's cores, the brokers' cores, the largest broker's memory, and the most MB unsealed in each half.

```text
b988c235; 177 s; seconds lost to the host: 791.99
peak-twentieth 15/15MB/s ack 7.4/11.8/14.3 e2e 11.4/19.4/24.1 gap 26 gen 2.3c 10.26c 330MB unsealed 234>362 err 0 shed 0 passed
peak 301/300MB/s ack 27.2/126.4/182.8 e2e 32.8/170.9/241.2 gap 196 gen 7.6c 15.23c 763MB unsealed 897>839 3161PUTs of 1.21MB err 0 shed 0 passed
peak-events 329/328MB/s ack 59.1/183.2/235.9 e2e 76.0/277.0/402.4 gap 235 gen 6.0c 12.79c 864MB unsealed 2839>2903 979PUTs of 1.07MB err 0 shed 0 passed
peak-keyed 301/300MB/s ack 31.9/225.2/295.2 e2e 35.0/336.9/904.7 gap 434 gen 9.2c 16.38c 1013MB unsealed 1002>961 3279PUTs of 1.28MB err 0 shed 0 passed
twice-peak-on-3 607/600MB/s ack 58.6/418.6/824.8 e2e 79.6/3070.0/3199.0 gap 246 gen 5.2c 11.40c 1389MB unsealed 522>465 5961PUTs of 1.33MB err 0 shed 0 passed
peak-thrice 734/900MB/s ack 240.9/10354.7/12386.3 e2e 384.3/10928.1/13664.3 gap 3909 gen 6.0c 12.11c 2001MB unsealed 4625>4988 5858PUTs of 1.35MB err 0 shed 0 passed
beside-light brokers 14.65 cores, 20.5 MB/s a core, 47.7 us a produce; largest 798 MB acked 300.7 of 299.9 MB/s, 2004566 records/s; read 300.1 MB/s ack p50 30.94 p99 74.81 p99.9 98.62 max 156.29 ms; longest gap 153 ms check passed: 34001142 records matched

a781dbbd; 263 s; seconds lost to the host: 501.29
peak-twentieth 15/15MB/s ack 6.6/8.0/9.1 e2e 9.9/15.2/16.6 gap 15 gen 1.5c 4.76c 407MB unsealed 235>366 err 0 shed 0 passed
peak 300/300MB/s ack 6.9/12.4/17.4 e2e 10.5/18.1/21.6 gap 27 gen 6.4c 10.76c 1014MB unsealed 835>822 793PUTs of 4.85MB err 0 shed 0 passed
peak-events 328/328MB/s ack 12.2/30.3/38.0 e2e 15.4/35.3/45.1 gap 52 gen 6.9c 12.64c 878MB unsealed 812>792 829PUTs of 1.30MB err 0 shed 0 passed
peak-keyed 300/300MB/s ack 21.0/60.9/79.0 e2e 24.9/76.2/99.7 gap 131 gen 8.4c 12.55c 1259MB unsealed 905>911 861PUTs of 5.02MB err 0 shed 0 passed
twice-peak-on-3 601/600MB/s ack 13.1/28.9/35.2 e2e 15.8/42.2/470.0 gap 45 gen 7.3c 13.02c 1285MB unsealed 409>399 1520PUTs of 5.16MB err 0 shed 0 passed
peak-thrice 751/900MB/s ack 335.1/8921.1/10371.1 e2e 434.4/9093.1/10682.4 gap 3772 gen 6.3c 12.30c 2026MB unsealed 5455>5991 1230PUTs of 5.97MB err 0 shed 0 passed
half-peak 150/150MB/s ack 7.2/12.9/16.1 e2e 10.6/18.3/21.9 gap 23 gen 4.2c 7.59c 702MB unsealed 331>250 429PUTs of 4.63MB err 0 shed 0 passed
half-peak-on-27 150/150MB/s ack 8.8/26.2/33.9 e2e 12.8/31.3/45.1 gap 56 gen 7.6c 19.02c 829MB unsealed 2018>1908 331PUTs of 4.88MB err 0 shed 0 passed
peak-quiet-topics 300/300MB/s ack 8.6/18.0/24.0 e2e 11.5/22.3/28.0 gap 40 gen 7.2c 14.91c 1233MB unsealed 870>857 798PUTs of 4.90MB err 0 shed 0 passed
beside-light brokers 12.20 cores, 24.6 MB/s a core, 77.0 us a produce; largest 1110 MB acked 300.2 of 300.0 MB/s, 2001432 records/s; read 300.0 MB/s ack p50 7.16 p99 12.17 p99.9 17.98 max 30.50 ms; longest gap 30 ms check passed: 34002888 records matched

b988c235; 169 s; seconds lost to the host: 250.31
peak-twentieth 15/15MB/s ack 7.2/10.2/12.2 e2e 10.9/17.5/22.2 gap 19 gen 2.3c 10.41c 326MB unsealed 234>362 err 0 shed 0 passed
peak 301/300MB/s ack 20.4/45.4/57.9 e2e 24.8/57.9/74.2 gap 84 gen 8.5c 16.80c 729MB unsealed 872>896 3228PUTs of 1.19MB err 0 shed 0 passed
peak-events 329/328MB/s ack 18.7/59.2/79.7 e2e 22.8/81.5/116.3 gap 99 gen 8.6c 17.87c 858MB unsealed 2632>2836 998PUTs of 1.02MB err 0 shed 0 passed
peak-keyed 301/300MB/s ack 24.5/70.4/96.4 e2e 26.4/97.9/136.4 gap 142 gen 9.8c 17.45c 929MB unsealed 998>913 3402PUTs of 1.27MB err 0 shed 0 passed
twice-peak-on-3 602/600MB/s ack 35.1/69.8/81.3 e2e 46.0/1854.5/2031.6 gap 77 gen 5.9c 12.90c 1413MB unsealed 607>468 5981PUTs of 1.31MB err 0 shed 0 passed
peak-thrice 888/900MB/s ack 64.3/563.2/932.9 e2e 99.6/9814.0/11395.1 gap 444 gen 7.8c 17.29c 1440MB unsealed 1094>1281 8834PUTs of 1.30MB err 0 shed 0 passed
beside-light brokers 18.12 cores, 16.6 MB/s a core, 47.7 us a produce; largest 680 MB acked 300.3 of 300.0 MB/s, 2002230 records/s; read 300.0 MB/s ack p50 13.29 p99 26.64 p99.9 31.61 max 49.34 ms; longest gap 42 ms check passed: 33997270 records matched

a781dbbd; 255 s; seconds lost to the host: 623.91
peak-twentieth 15/15MB/s ack 6.6/8.0/9.2 e2e 9.9/15.2/16.6 gap 13 gen 1.5c 4.85c 409MB unsealed 238>369 err 0 shed 0 passed
peak 300/300MB/s ack 9.8/19.4/26.8 e2e 12.8/24.8/32.0 gap 47 gen 7.0c 12.11c 1049MB unsealed 843>860 787PUTs of 4.89MB err 0 shed 0 passed
peak-events 328/328MB/s ack 7.7/19.4/26.2 e2e 11.4/25.0/32.4 gap 39 gen 6.7c 12.02c 901MB unsealed 880>789 849PUTs of 1.29MB err 0 shed 0 passed
peak-keyed 301/300MB/s ack 13.4/43.1/54.9 e2e 16.5/53.1/70.3 gap 83 gen 9.0c 13.30c 1199MB unsealed 887>903 868PUTs of 4.99MB err 0 shed 0 passed
twice-peak-on-3 601/600MB/s ack 21.6/40.7/50.7 e2e 27.3/59.6/82.7 gap 60 gen 6.6c 12.27c 1296MB unsealed 385>398 1523PUTs of 5.17MB err 0 shed 0 passed
peak-thrice 902/900MB/s ack 24.1/101.2/130.5 e2e 30.0/1245.2/2406.4 gap 134 gen 7.7c 15.28c 1556MB unsealed 836>1014 2061PUTs of 5.56MB err 0 shed 0 passed
half-peak 150/150MB/s ack 6.0/10.0/11.6 e2e 9.7/16.2/18.3 gap 17 gen 3.8c 6.94c 735MB unsealed 254>247 431PUTs of 4.61MB err 0 shed 0 passed
half-peak-on-27 150/150MB/s ack 16.5/43.5/58.6 e2e 21.9/55.0/72.6 gap 86 gen 6.8c 15.73c 852MB unsealed 1974>1878 325PUTs of 4.87MB err 0 shed 0 passed
peak-quiet-topics 300/300MB/s ack 14.8/37.6/46.8 e2e 18.9/43.1/53.7 gap 63 gen 6.1c 13.58c 1241MB unsealed 892>856 788PUTs of 4.96MB err 0 shed 0 passed
beside-light brokers 12.74 cores, 23.6 MB/s a core, 85.7 us a produce; largest 1118 MB acked 300.2 of 300.0 MB/s, 2001316 records/s; read 299.9 MB/s ack p50 11.81 p99 29.36 p99.9 39.17 max 65.38 ms; longest gap 58 ms check passed: 34004057 records matched

b988c235; 145 s; seconds lost to the host: 433.93
peak-twentieth 15/15MB/s ack 7.2/11.9/14.9 e2e 11.2/18.8/23.1 gap 24 gen 2.2c 10.03c 323MB unsealed 231>364 err 0 shed 0 passed
peak 301/300MB/s ack 22.9/89.5/137.5 e2e 26.9/109.6/168.3 gap 168 gen 8.0c 16.15c 778MB unsealed 832>796 3189PUTs of 1.20MB err 0 shed 0 passed
peak-events 329/328MB/s ack 43.9/127.7/163.1 e2e 56.3/216.6/431.6 gap 186 gen 7.0c 14.77c 870MB unsealed 2761>2875 989PUTs of 1.05MB err 0 shed 0 passed
peak-keyed 301/300MB/s ack 25.9/62.8/79.9 e2e 27.5/83.3/109.6 gap 120 gen 9.9c 17.77c 957MB unsealed 1005>940 3402PUTs of 1.26MB err 0 shed 0 passed
twice-peak-on-3 602/600MB/s ack 44.2/95.4/110.8 e2e 58.8/2654.2/2969.6 gap 87 gen 5.5c 12.23c 1354MB unsealed 452>491 5921PUTs of 1.32MB err 0 shed 0 passed
peak-thrice 863/900MB/s ack 109.4/4243.5/7802.9 e2e 190.0/10010.6/11272.2 gap 1866 gen 7.3c 15.55c 1801MB unsealed 3298>3021 7571PUTs of 1.31MB err 0 shed 0 passed

a781dbbd; 226 s; seconds lost to the host: 446.76
peak-twentieth 15/15MB/s ack 6.7/8.4/10.0 e2e 10.0/15.4/16.8 gap 15 gen 1.6c 5.46c 409MB unsealed 235>366 err 0 shed 0 passed
peak 300/300MB/s ack 8.8/19.8/26.6 e2e 12.1/24.7/31.2 gap 43 gen 7.0c 11.97c 1030MB unsealed 822>804 792PUTs of 4.88MB err 0 shed 0 passed
peak-events 328/328MB/s ack 10.0/29.1/37.5 e2e 13.5/33.5/44.1 gap 52 gen 7.1c 13.13c 1139MB unsealed 1010>878 851PUTs of 1.31MB err 0 shed 0 passed
peak-keyed 301/300MB/s ack 23.8/225.7/335.4 e2e 28.3/256.0/406.5 gap 463 gen 8.8c 13.21c 1239MB unsealed 916>1024 859PUTs of 5.06MB err 0 shed 0 passed
twice-peak-on-3 600/600MB/s ack 12.4/33.7/40.5 e2e 15.6/46.7/59.7 gap 47 gen 7.1c 12.56c 1258MB unsealed 355>406 1512PUTs of 5.17MB err 0 shed 0 passed
peak-thrice 904/900MB/s ack 35.0/110.6/147.3 e2e 45.7/3788.8/3860.5 gap 154 gen 8.5c 15.86c 1410MB unsealed 991>946 2085PUTs of 5.68MB err 0 shed 0 passed
half-peak 150/150MB/s ack 6.3/10.5/12.3 e2e 9.9/16.5/18.9 gap 20 gen 4.0c 7.42c 736MB unsealed 257>354 430PUTs of 4.63MB err 0 shed 0 passed
half-peak-on-27 150/150MB/s ack 12.5/31.1/41.7 e2e 16.3/37.2/48.8 gap 61 gen 7.2c 17.31c 827MB unsealed 2001>1853 329PUTs of 4.88MB err 0 shed 0 passed
peak-quiet-topics 300/300MB/s ack 12.2/31.9/41.1 e2e 15.5/33.1/42.2 gap 57 gen 6.4c 14.02c 1243MB unsealed 866>855 792PUTs of 4.92MB err 0 shed 0 passed
```

## Two scenarios again, on a quiet host

Half an hour later the host took under 2 s from each round, so `peak` and `peak-keyed` were timed again, in turn. Each cell has the ack p99 in ms, and the brokers' cores.

| round | `peak`, b988c235 | `peak`, fce4fe6d | keyed, b988c235 | keyed, fce4fe6d |
|---|---|---|---|---|
| 1 | 26.2, 19.72 | 10.9, 10.59 | 44.4, 19.24 | 15.7, 14.40 |
| 2 | 25.1, 19.45 | 10.5, 10.22 | 46.0, 19.35 | 15.2, 14.17 |
| 3 | 25.3, 19.71 | 11.8, 10.53 | 47.5, 19.35 | 16.2, 14.35 |

Since 30222213, `peak` takes 3.4 fewer cores, and its p99 has risen by 0.9 ms, which loses that target.
