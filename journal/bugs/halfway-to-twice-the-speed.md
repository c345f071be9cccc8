# Halfway to twice the speed

[The table](../figures-of-earlier-versions.md#against-cluster-version-4) has the medians of these runs. The p99 at `peak` met its target. The cores did not: 13.9, where 9.6 were wanted.

**Where the gain came from.** At a29db81c, `peak` took 13.0 to 13.5 cores with [leads gathered](../gathering-leads.md), and 17.3 in one run without, against 18.7 to 19.5 for b988c235. So gathering is most of it.
On three brokers, where nothing is gathered, all the cheaper units together save a tenth at half of `peak`. At twice `peak` they take 6% more cores, and give 0.4 of the p99.
Time that is saved becomes smaller batches and more wake-ups.

**What is left.**

- The producers' threads take 4.65 cores, of which 2.65 are TCP for 158,000 requests a second ([the profile](../a-produce-that-stays-in-the-cache.md)). Only fewer requests lower that, by fewer leaders or by forwarding.
- An entry costs [about 250 µs](../writing-without-a-hand-off.md), and each of nine shards makes up to a thousand a second at any load. A pace of 2 ms took a twentieth of `peak` from 5.7 cores to 4.5, for 1.3 ms of p99.
- A third of 27 brokers still lead, so their cost over three brokers' is unchanged.
- Events are [compressed twice](../the-cost-of-applying.md). Fat LTO gained 3% in one pair, and guided optimisation is untried.
- Events and keyed producers took 16 and 15.5 cores. Neither was profiled with leads gathered.

**Not timed beside b988c235:** the ceiling on `bulk`, PUTs, thin links and disks, and five minutes with the logs on a disk.

## Every run

Latencies are p50/p99/p99.9 in ms. Then come the longest gap, the generator's cores, the brokers' cores, the largest broker's memory, and the most MB unsealed in each half.

```text
b988c235; seconds lost to the host: 11.25
peak-twentieth 15/15MB/s ack 7.0/8.1/8.7 e2e 10.5/15.4/16.1 gap 25 gen 2.2c 10.04c 324MB unsealed 235>367 err 0 shed 0 passed
lone 0/0MB/s ack 0.5/1.0/1.3 e2e 4.6/8.6/9.0 gap 3 gen 0.1c 1.41c 97MB unsealed 2>3 err 0 shed 0 passed
half-peak 150/150MB/s ack 6.0/9.6/13.4 e2e 9.7/16.0/18.6 gap 22 gen 3.8c 8.58c 658MB unsealed 274>301 err 0 shed 0 passed
tenth-fleet 30/30MB/s ack 4.9/7.9/10.2 e2e 62.0/94.3/103.0 gap 17 gen 4.1c 16.27c 486MB unsealed 406>490 err 0 shed 0 passed
peak 300/300MB/s ack 13.2/26.5/31.4 e2e 14.9/28.3/34.2 gap 46 gen 9.4c 19.60c 671MB unsealed 883>853 err 0 shed 0 passed
peak-events 328/328MB/s ack 14.7/32.4/42.7 e2e 17.0/39.1/54.2 gap 61 gen 9.4c 20.08c 826MB unsealed 2857>2845 err 0 shed 0 passed
peak-keyed 300/300MB/s ack 23.1/47.3/59.2 e2e 23.0/51.0/73.2 gap 105 gen 10.3c 19.25c 902MB unsealed 1013>879 err 0 shed 0 passed
peak-kill 301/300MB/s ack 12.8/32.5/107.4 e2e 14.9/35.4/125.4 gap 196 gen 9.3c 18.73c 993MB unsealed 777>692 err 0 shed 0 passed
half-peak-on-27 150/150MB/s ack 23.0/61.5/78.9 e2e 47.5/91.2/108.2 gap 115 gen 8.0c 22.75c 532MB unsealed 1894>1825 err 0 shed 0 passed
twice-peak-on-3 601/600MB/s ack 26.1/47.8/61.9 e2e 32.2/68.6/85.4 gap 70 gen 6.4c 13.67c 1243MB unsealed 461>454 err 0 shed 0 passed
peak-thrice 903/900MB/s ack 41.9/83.9/108.9 e2e 54.1/7233.5/8282.1 gap 111 gen 9.2c 19.80c 1257MB unsealed 1065>1009 err 0 shed 0 passed
peak-jump 900/900MB/s ack 49.7/131.7/215.6 e2e 67.5/6193.2/7082.0 gap 191 gen 9.0c 19.56c 1385MB unsealed 3629>1053 err 0 shed 0 passed

30222213; seconds lost to the host: 41.55
peak-twentieth 15/15MB/s ack 6.6/8.0/8.6 e2e 10.2/15.3/16.0 gap 10 gen 1.4c 4.72c 405MB unsealed 236>366 err 0 shed 0 passed
lone 0/0MB/s ack 0.5/1.0/1.3 e2e 0.6/1.2/1.7 gap 5 gen 0.2c 1.62c 105MB unsealed 2>3 err 0 shed 0 passed
half-peak 150/150MB/s ack 5.6/8.8/10.9 e2e 9.5/15.5/17.5 gap 17 gen 4.2c 8.02c 693MB unsealed 326>279 err 0 shed 0 passed
tenth-fleet 30/30MB/s ack 4.5/7.5/8.9 e2e 20.9/38.6/64.0 gap 16 gen 3.3c 9.62c 789MB unsealed 406>519 err 0 shed 0 passed
peak 300/300MB/s ack 6.0/9.9/11.7 e2e 9.8/16.2/18.5 gap 28 gen 7.3c 13.89c 1084MB unsealed 834>810 err 0 shed 0 passed
peak-events 328/328MB/s ack 6.7/12.3/18.6 e2e 10.2/17.5/24.0 gap 32 gen 7.4c 15.92c 1881MB unsealed 2640>2888 err 0 shed 0 passed
peak-keyed 300/300MB/s ack 8.3/19.2/25.8 e2e 11.6/22.6/28.7 gap 42 gen 9.3c 15.46c 1261MB unsealed 917>867 err 0 shed 0 passed
peak-kill 300/300MB/s ack 6.6/13.7/123.8 e2e 10.2/20.0/141.6 gap 183 gen 7.6c 14.56c 1664MB unsealed 938>685 err 0 shed 0 passed
half-peak-on-27 150/150MB/s ack 8.4/19.7/27.5 e2e 12.4/24.2/29.9 gap 50 gen 8.0c 20.51c 839MB unsealed 1990>1881 err 0 shed 0 passed
twice-peak-on-3 600/600MB/s ack 8.4/13.7/16.1 e2e 11.6/19.4/22.9 gap 22 gen 7.6c 14.43c 1258MB unsealed 445>379 err 0 shed 0 passed
peak-thrice 902/900MB/s ack 25.1/56.9/72.4 e2e 31.5/78.9/103.7 gap 78 gen 8.4c 16.53c 1403MB unsealed 986>928 err 0 shed 0 passed
peak-jump 900/900MB/s ack 18.8/49.3/67.2 e2e 23.2/59.6/79.7 gap 85 gen 8.5c 16.61c 1441MB unsealed 1079>965 err 0 shed 0 passed

b988c235; seconds lost to the host: 6.5
peak-twentieth 15/15MB/s ack 7.0/8.3/9.4 e2e 10.5/15.5/17.1 gap 14 gen 2.2c 9.90c 326MB unsealed 235>362 err 0 shed 0 passed
lone 0/0MB/s ack 0.5/1.0/1.3 e2e 4.6/8.7/9.1 gap 4 gen 0.1c 1.41c 99MB unsealed 2>3 err 0 shed 0 passed
half-peak 150/150MB/s ack 6.0/9.4/11.7 e2e 9.6/15.9/18.3 gap 21 gen 3.8c 8.54c 688MB unsealed 300>281 err 0 shed 0 passed
tenth-fleet 30/30MB/s ack 4.9/7.8/10.3 e2e 61.9/93.7/98.4 gap 16 gen 4.1c 16.04c 495MB unsealed 404>517 err 0 shed 0 passed
peak 300/300MB/s ack 13.5/27.3/35.2 e2e 15.1/29.9/38.2 gap 56 gen 9.3c 19.14c 673MB unsealed 837>852 err 0 shed 0 passed
peak-events 328/328MB/s ack 14.4/33.7/45.5 e2e 16.6/40.7/58.5 gap 77 gen 9.4c 19.89c 832MB unsealed 2647>2814 err 0 shed 0 passed
peak-keyed 300/300MB/s ack 23.2/53.7/75.1 e2e 23.8/63.8/89.0 gap 130 gen 10.2c 19.01c 945MB unsealed 904>878 err 0 shed 0 passed
peak-kill 300/300MB/s ack 12.6/41.0/330.8 e2e 14.8/42.4/375.3 gap 420 gen 9.2c 18.54c 1030MB unsealed 818>703 err 0 shed 0 passed
half-peak-on-27 150/150MB/s ack 22.3/61.9/80.2 e2e 44.8/92.3/120.6 gap 107 gen 8.0c 22.88c 547MB unsealed 1922>1882 err 0 shed 0 passed
twice-peak-on-3 601/600MB/s ack 24.4/45.7/62.3 e2e 29.9/68.2/112.1 gap 68 gen 6.3c 13.56c 1255MB unsealed 470>475 err 0 shed 0 passed
peak-thrice 902/900MB/s ack 38.0/79.9/98.6 e2e 47.2/6643.7/7389.2 gap 99 gen 9.3c 19.79c 1296MB unsealed 1031>1015 err 0 shed 0 passed
peak-jump 900/900MB/s ack 55.0/256.9/343.6 e2e 78.0/7045.1/8413.2 gap 287 gen 8.8c 19.58c 1191MB unsealed 2464>1112 err 0 shed 0 passed

30222213; seconds lost to the host: 185.29
peak-twentieth 15/15MB/s ack 6.5/8.0/8.5 e2e 10.2/15.4/16.0 gap 11 gen 1.4c 4.89c 411MB unsealed 234>365 err 0 shed 0 passed
lone 0/0MB/s ack 0.4/1.0/1.3 e2e 0.6/1.1/1.4 gap 3 gen 0.1c 1.48c 105MB unsealed 2>3 err 0 shed 0 passed
half-peak 150/150MB/s ack 5.5/8.7/10.6 e2e 9.5/15.5/17.5 gap 15 gen 4.0c 7.68c 684MB unsealed 274>239 err 0 shed 0 passed
tenth-fleet 30/30MB/s ack 4.5/7.8/12.2 e2e 21.1/40.3/72.0 gap 16 gen 3.3c 10.10c 760MB unsealed 408>520 err 0 shed 0 passed
peak 300/300MB/s ack 5.9/10.8/25.1 e2e 9.7/16.5/25.7 gap 48 gen 7.2c 13.85c 1071MB unsealed 842>832 err 0 shed 0 passed
peak-events 328/328MB/s ack 7.9/19.8/28.6 e2e 11.3/25.8/36.1 gap 45 gen 7.4c 15.73c 1913MB unsealed 2651>2884 err 0 shed 0 passed
peak-keyed 300/300MB/s ack 10.5/28.6/39.6 e2e 13.5/30.3/39.7 gap 65 gen 9.2c 14.81c 1198MB unsealed 917>872 err 0 shed 0 passed
peak-kill 300/300MB/s ack 8.7/23.6/98.2 e2e 12.0/28.3/130.0 gap 151 gen 7.5c 13.92c 1502MB unsealed 873>669 err 0 shed 0 passed
half-peak-on-27 150/150MB/s ack 11.1/31.9/39.7 e2e 14.8/32.9/41.6 gap 61 gen 7.6c 18.95c 869MB unsealed 1996>1921 err 0 shed 0 passed
twice-peak-on-3 601/600MB/s ack 12.2/25.2/34.4 e2e 15.2/34.6/48.1 gap 45 gen 7.5c 14.36c 1260MB unsealed 425>427 err 0 shed 0 passed
peak-thrice 902/900MB/s ack 34.0/89.3/153.6 e2e 44.2/3106.8/3160.1 gap 274 gen 8.4c 16.47c 1549MB unsealed 1004>1223 err 0 shed 0 passed
peak-jump 900/900MB/s ack 29.2/70.1/91.1 e2e 37.5/738.8/1065.0 gap 102 gen 8.1c 15.94c 1601MB unsealed 1452>946 err 0 shed 0 passed

b988c235; seconds lost to the host: 8.28
peak-twentieth 15/15MB/s ack 6.9/8.1/8.7 e2e 10.5/15.4/16.7 gap 18 gen 2.2c 9.67c 322MB unsealed 235>362 err 0 shed 0 passed
lone 0/0MB/s ack 0.5/1.0/1.3 e2e 4.6/8.5/8.9 gap 3 gen 0.1c 1.43c 97MB unsealed 2>3 err 0 shed 0 passed
half-peak 150/150MB/s ack 6.1/9.8/13.3 e2e 9.8/16.2/19.2 gap 27 gen 3.9c 8.78c 663MB unsealed 277>302 err 0 shed 0 passed
tenth-fleet 30/30MB/s ack 4.9/8.0/10.2 e2e 65.7/96.5/105.0 gap 27 gen 4.1c 16.23c 492MB unsealed 403>517 err 0 shed 0 passed
peak 300/300MB/s ack 13.8/26.2/30.9 e2e 15.5/29.6/35.5 gap 43 gen 9.3c 19.07c 688MB unsealed 902>854 err 0 shed 0 passed
peak-events 328/328MB/s ack 14.8/33.3/43.8 e2e 17.2/41.8/58.5 gap 59 gen 9.4c 19.85c 862MB unsealed 2657>2823 err 0 shed 0 passed
peak-keyed 300/300MB/s ack 21.8/44.5/54.1 e2e 22.8/50.2/70.9 gap 85 gen 10.4c 19.09c 908MB unsealed 944>932 err 0 shed 0 passed
peak-kill 300/300MB/s ack 11.5/30.6/63.9 e2e 13.9/31.6/96.5 gap 149 gen 9.0c 18.58c 1045MB unsealed 891>712 err 0 shed 0 passed
half-peak-on-27 150/150MB/s ack 17.6/49.9/63.8 e2e 34.6/70.5/82.6 gap 100 gen 7.9c 23.26c 548MB unsealed 1938>1840 err 0 shed 0 passed
twice-peak-on-3 601/600MB/s ack 24.0/42.3/51.9 e2e 29.3/59.8/74.6 gap 55 gen 6.3c 13.51c 1253MB unsealed 476>411 err 0 shed 0 passed
peak-thrice 903/900MB/s ack 39.1/78.3/95.7 e2e 49.1/6348.8/7475.2 gap 97 gen 9.3c 19.82c 1287MB unsealed 1044>1087 err 0 shed 0 passed
peak-jump 900/900MB/s ack 39.1/92.7/128.0 e2e 48.5/4268.0/5079.0 gap 115 gen 9.3c 19.82c 1227MB unsealed 943>1095 err 0 shed 0 passed

30222213; seconds lost to the host: 6.03
peak-twentieth 15/15MB/s ack 6.6/8.0/8.7 e2e 10.2/15.4/16.1 gap 12 gen 1.4c 4.68c 404MB unsealed 237>368 err 0 shed 0 passed
lone 0/0MB/s ack 0.4/1.0/1.3 e2e 0.6/1.2/1.6 gap 5 gen 0.1c 1.54c 109MB unsealed 2>3 err 0 shed 0 passed
half-peak 150/150MB/s ack 5.4/8.4/9.7 e2e 9.4/15.3/17.1 gap 17 gen 3.8c 7.40c 698MB unsealed 270>257 err 0 shed 0 passed
tenth-fleet 30/30MB/s ack 4.4/7.5/8.7 e2e 20.7/38.0/40.6 gap 13 gen 3.2c 9.44c 757MB unsealed 408>520 err 0 shed 0 passed
peak 300/300MB/s ack 5.9/10.0/14.0 e2e 9.8/16.3/19.8 gap 31 gen 7.3c 13.93c 1079MB unsealed 852>832 err 0 shed 0 passed
peak-events 328/328MB/s ack 6.8/12.1/15.5 e2e 10.3/17.2/20.3 gap 31 gen 7.5c 16.06c 1856MB unsealed 2694>2716 err 0 shed 0 passed
peak-keyed 300/300MB/s ack 7.8/16.4/23.1 e2e 11.1/20.3/25.8 gap 39 gen 9.3c 15.46c 1228MB unsealed 954>906 err 0 shed 0 passed
peak-kill 300/300MB/s ack 5.9/11.2/120.8 e2e 9.8/18.3/140.8 gap 175 gen 7.5c 13.54c 1499MB unsealed 828>695 err 0 shed 0 passed
half-peak-on-27 150/150MB/s ack 7.7/15.8/26.2 e2e 11.6/21.9/28.1 gap 52 gen 7.8c 20.93c 830MB unsealed 2014>1921 err 0 shed 0 passed
twice-peak-on-3 600/600MB/s ack 9.1/18.2/23.8 e2e 12.2/23.1/30.5 gap 32 gen 7.8c 14.74c 1260MB unsealed 445>392 err 0 shed 0 passed
peak-thrice 902/900MB/s ack 22.9/64.4/84.9 e2e 28.3/79.7/125.9 gap 93 gen 8.6c 17.12c 1388MB unsealed 1012>906 err 0 shed 0 passed
peak-jump 900/900MB/s ack 21.9/64.0/94.3 e2e 27.2/83.8/120.4 gap 121 gen 8.4c 17.01c 1735MB unsealed 1591>959 err 0 shed 0 passed
```
