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
