# Preventing storms of elections when every disk is slow

**Problem.** The first runs of full `peak` did not slow down. They collapsed: shards went 20 to 25 s without an
acknowledgement, and clients met 740,000 "not leader" answers.

**Why the disk was slow.** `fio` showed it. The benchmark machine's virtual disk takes 2.2 GB/s of overwrites for as
long as one likes, if they stay within about 11 GB. Blocks that it has never seen go in at 1.8 GB/s for the first 14 GB,
and at 490 MB/s from then on. So a log that is *in use* over more than a few GB, or half a minute of the bucket's
400 MB/s, slows every write on the machine. That is that machine's quirk, but real disks slow down too.

**Why slow became stuck.** Three rules, each right alone:

1. A leader whose disk took 400 ms handed over to any follower that was ahead of it. That follower was as slow, and now
   had a whole range to read back as well.
2. A ballot needs two fsyncs. They took longer than the election timeout, so each ballot was voided by the next.
3. A follower that owed an acknowledgement for 150 ms was taken to have lost the entries. The leader stopped pipelining,
   the follower fell out of the cache, and its entries were read from the same slow disk.

**Change.** A follower now says in each heartbeat's answer how long its writes take. A stalled leader hands over only to
one whose disk is quick, the wait before resending grows by that time, and a replica whose own vote was slow to write
gives the others twice as long. 4 MiB of entries may be in flight, not 8.

The local bucket was starved too: it wrote two pieces at a time however long each took. It now keeps 500 MB/s. And a
range is cut at a sixteenth of the replica's quota, not an eighth, so a small log has half as much in use.

**Result.** The same overload, 45 s of full `peak` past the disk's cliff: no election, 286 of 300 MB/s, and only
"log full" refusals. Latency is seconds, since less is taken than is offered. `bulk` offered at 800 MB/s was
acknowledged at 514, with the disk at 2.5 GB/s.

**What it broke.** Smaller ranges showed that the sealer waited behind readers for its read-backs, so that a backlog did
not drain. The simulator caught that. The test was left as it was, and the sealer now goes first.

## It was the cliff, and not the broker

Twice `peak` kept ending at about 280 MB/s, and we looked for the fault in Weir. With the bucket's files in memory and logs of 1 GB, which stay within the blocks that the disk has
seen, the same commit took all 600 MB/s at a p99 of 40 ms. Offered 1,200 it took 701, with the disk at 2.3 GB/s and no election. Confined to eight processors with its generator, it took 554.
[performance.md](../docs/performance.md) has the repeated runs. So on such a disk a smaller log is the safer one: a backlog in a large one spreads over fresh blocks, which slows the disk further.
