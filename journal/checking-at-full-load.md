# Checking the promises at full load

**Problem.** [The earlier checks](chaos.md) ran at 15,000 records a second or less, and Weir is meant for two million. At their rate a follower
is never far behind, a log seldom holds much, and a range is tiny. They also predate followers' reads, limping brokers, compression and KIP-848.
So a reader who had not seen the source listed the promises again, and held `tests/chaos` against that list. [Its README](../tests/chaos/README.md) has the list.

## Where the harness fell short

Its 25 claims were sound, and all are kept. What it lacked was mostly in what it did to the cluster.

| it | so that | now |
|---|---|---|
| wrote a line of JSON for each record | a few thousand a second was its limit | franz-go writes digests |
| passed the brokers' traffic through Python | the relays would have been the bottleneck | network namespaces |
| killed processes, which keep their page cache | no sync was ever tested | ext4 is shut down without a flush |
| never filled a disk, slowed one, or replaced a machine | those parts of P8 and P9 were not checked | faults for each |
| drew any three brokers to tempt Raft | with nine brokers they would seldom share a shard | it draws a shard |
| flooded a log for 12 s | a log of 512 MB never filled | it floods until one has |
| damaged any file | that was often a segment that had never been written | only files that have data |
| revived shards by its own knowledge, after the load had stopped | the status's advice was never followed, nor was a producer in mid-retry | the operator reads the status, under load |
| never lost the catalog's majority for good | `weir revive --catalog` never ran | it does when the two were most of its voters |
| ended at once if the cluster was stuck | nobody learned whether records were lost too | it reads back what it can |
| never upgraded, changed the secret or committed beyond the end | | it does |

## Choices

**Stock clients for all of the load.** `weir bench` could have made up the rest, but its client is Weir's own. franz-go needs about three cores
to write 570,000 records a second and read them twice, which leaves the brokers enough. So `weir bench` is not used.

**Digests that add up.** Three compact records were considered, and one was built.

| | why not, or why |
|---|---|
| Runs of consecutive acknowledgements | A batch has one to three records, so there would be nearly as many runs as records. |
| A hash for each offset, kept in memory and compared there | It takes 4 bytes a record, and the judging could not be tested with doctored histories. |
| A sum of hashes for each block | Producers can add to it in any order. A reader's stretch may begin anywhere, so the last sweep is told where, and cuts there too. |

It relies on every record being acknowledged in the end, so a producer that gives up breaks a claim. A digest says that a block is wrong, and not which record.
The sweep's check of each producer's order usually does.

**Offsets modulo 2³².** A revival may move the last records past the hole. Modulo 2³² they keep their place, so the same digests hold through a revival under load.

**Token buckets for bad links.** The kernels at hand had no netem. A long queue gives delay, a short one loss, and a burst of 1,400 bytes drops large packets.

## The runs

All had `--machines` and `--secure`, and all but one had `--java`. Each ended with a revival under load and a restore. Disks and the bucket were in memory,
so these rates say nothing of a real disk. The clients shared the brokers' cores. The mean rate includes every outage, and counts only freight.

Machines of 8 cores, each with a whole cluster. Without faults, one took 580,000 records a second, and a quicker one about 750,000.

| commit | seed | brokers | what else | offered a second | mean | acknowledged | faults | claims held |
|---|---|---|---|---|---|---|---|---|
| 7cc59067 | 11 | 5 | tour | 450,000 | 393,000 | 220 million | 41 | 33 of 33 |
| 7cc59067 | 12 | 5 | upgrade from 8f070054 | 400,000 | 347,000 | 146 million | 73 | 33 of 33 |
| 7cc59067 | 13 | 5 | `repair.after=4s`, `balance.after=10s` | 450,000 | 390,000 | 278 million | 116 | 33 of 33 |
| 86c36e9a | 14 | 7 | upgrade from 053ae816 | 350,000 | 303,000 | 206 million | 97 | 33 of 33 |
| 86c36e9a | 15 | 3 | tour | 600,000 | 457,000 | 340 million | 92 | 33 of 33, **but a group starved** |
| 95eb909b | 16 | 5 | tour, overloaded | 900,000 | 643,000 | 465 million | 80 | 33 of 33 |
| baf8d1c1 | 17 | 4 | `repair.after=6s`, logs of 128 MB | 500,000 | 400,000 | 256 million | 125 | 33 of 33 |
| baf8d1c1 | 18 | 9 | tour | 300,000 | 259,000 | 167 million | 50 | 33 of 33 |
| a71e057e | 19 | 3 | only restarts | 300,000 | 286,000 | 88 million | 49 | **33 of 34** |
| a71e057e | 20 | 5 | `seal.interval=60s` | 450,000 | 418,000 | 259 million | 77 | **33 of 34** |
| 682d6836 | 19 | 3 | only restarts | 300,000 | 283,000 | 87 million | 49 | 34 of 34 |
| 682d6836 | 15 | 3 | tour | 600,000 | 474,000 | 239 million | 41 | 34 of 34 |
| 682d6836 | 20 | 5 | `seal.interval=60s` | 450,000 | 411,000 | 233 million | 62 | 34 of 34 |
| 682d6836 | 23 | 3 | upgrade from 8f070054 | 450,000 | 334,000 | 181 million | 114 | **33 of 34**, by [a race in the harness](#what-went-wrong-with-the-check) |
| 29dd5da4 | 24 | 5 | | 600,000 | 509,000 | 178 million | 46 | 34 of 34 |
| **90db8283** | 26 | 5 | a third of the tour | 450,000 | 428,000 | 81 million | 14 | 34 of 34 |
| **90db8283** | 27 | 5 | another third | 600,000 | 496,000 | 113 million | 15 | 34 of 34 |
| **90db8283** | 28 | 5 | the last third | 450,000 | 404,000 | 89 million | 16 | 34 of 34 |

90db8283 is the last change to the broker. It was also upgraded to from 8f070054, without freight, and all claims held.

Machines of 32 cores, with nine brokers. Offered four million a second, one took 2.7 million for ten seconds, before other work began on it.

| commit | seed | what else | offered a second | mean | acknowledged | faults | claims held |
|---|---|---|---|---|---|---|---|
| 682d6836 | 21 | tour; the machine had other work | 2,000,000 | 1,665,000 | 889 million | 43 | 34 of 34 |
| 21330e2f | 22 | no Java | 2,600,000 | 1,966,000 | 346 million | 22 | 34 of 34 |
| **90db8283** | 25 | upgrade from 053ae816; the machine had other work | 2,400,000 | 1,596,000 | 687 million | 59 | 34 of 34 |

## What it found

No record was lost, altered, repeated or reordered. No offset was reused, no answer was stale, and no group went back.

1. **A classic group read nothing for almost ten minutes,** and no claim broke, since it caught up in the end. A member's goodbye had been lost in a restart, and each new
   coordinator began that member's session anew. The claim *groups go on* was added for it. It broke with seeds 19 and 20, by 196 and 316 s, and holds with both since
   [the cure](sessions-across-coordinators.md). With a restart every few seconds, a classic group still went 88 s without a commit, and in storms 108 s.
2. **A shard's lead went back and forth every 7 s** for most of a minute (seed 13), while a lead was planned for a broker in quarantine. The planner no longer plans
   those. The swinging was seen once and not reproduced, so that this was its cause is inferred.
3. **After a false vouch, `weir revive --shard` waited without end** and gave no advice. The log no longer matched what was sealed. That is outside the promises.
4. **Open: "is missing from the bucket; put it back" was said twice at 90db8283, though nothing was found lost.** Once it was for a cold read, by a shard's leader that had been cut off
   from the catalog for 7 s (seed 25). That held up `weir status --wait` for 57 s. Once it was for retention, as a rolling restart began (seed 27). `weir verify` passed in both runs.
   Probably a broker with an older catalog met an object that had been deleted on purpose. Neither was reproduced, and no claim looks for false alarms.

## The check can fail

`test_check.py` gives each claim doctored histories, and expects that claim alone to break. Two controls used a real cluster.

| control | result |
|---|---|
| The operator vouches for a disk that was rolled back, while the bucket is down. | 15 claims broke, five of them about freight. |
| The brokers' files are opened without `O_SYNC` and `O_DIRECT`, and all lose power. | The topics were gone, and every client failed. The run was stopped there. |

## What went wrong with the check

- The second control first passed. It had cleared `O_DSYNC`, which the kernel sets again for `O_SYNC`.
- It waited for `changes` in the status to be empty, and an unfinished upgrade is one.
- It asked for progress while a replaced broker ran beside its replacement, but its probes knew only the old address.
- Its first lossy link passed 200 Mbit/s. The broker behind it carried its full share of 600,000 records a second, and kept its leads for 28 s.
  The harness would have blamed it at 45 s. The link now passes 20 Mbit/s, and nothing demands that such a broker be replaced.
- It looked only at whether a group had read everything in the end. The starved group was noticed because it took 98 s to finish.
- A power cut took away the address of a broker that was still starting, which exited and was blamed for it (seed 23). That run was not repeated.

## What is still weak

- A log keeps the space that it has laid out, so filling its disk may take little from it: in one run it kept 221 of 244 MiB.
- Every run was on one kernel, with one clock. None at these rates was on separate machines.
- Only franz-go runs at the full rate. librdkafka and Java write 400 records a second between them.
