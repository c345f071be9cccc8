# Short of processors: where the wait is

**Problem.** With nine brokers and their generator on too few processors, the ack p99 rose to seconds while `weir_ack_seconds` looked well.

**What was built.** That metric began at the shard. It now runs from the kernel's stamp of the request to its response, and `weir status` says when acknowledgements are slow outside the shards.
The stamp was already read with every request, so this adds one look at the clock. TCP keeps only the newest stamp of bytes that wait together, so the figure is a lower bound.

**Method.** Half of `peak` (150 MB/s) on nine brokers, for 12 s after 5, on a machine of 32 cores whose other cores ran other clusters. Figures are each run's ack p99 in ms.
*Shared* has brokers, bucket and generator on five cores. *Apart* has the brokers alone on three (`scripts/bench --cores`).

| build | shared | apart |
|---|---|---|
| before | 17,580; 1,091; 1,499; 959 | 20,202; 530; 760; 634 |
| with [patience for starved replicas](bugs/overload-and-elections.md) | 1,922; 577; 585; 812 | 3,062; 484; 587; 631 |
| the same, and no gathering | 3,875; 1,322; 2,218 | 2,253; 404; 896 |
| the same, and nobody can limp | 2,037; 1,007; 1,188 | 800; 477; 793 |
| the same, and nobody limps while most leaders are behind | 811; 1,776; 1,995; 1,441 | 732; 732; 855; 681 |

**What that shows.**

- **Shared, the generator is much of the missing wait.** Its own lag at p99 was 209 to 2,564 ms, and it counts that into an acknowledgement. No broker can see it.
- **Apart, the new metric follows the clients.** Its p99 was under 500 ms in all but the first run, in which it was under 2,500. That of the commit was under 250 in those runs. The old metric's was under 250 in two of the three like runs, and under 500 in one.
- **Near the limit, a queue is no collapse.** The brokers used all three cores, and carried the whole load in larger batches.
- **The collapse is a storm of elections.** The first two runs of the old build elected 42 and 54 leaders, and carried 59 MB/s. No later run elected more than 25, or carried under 135.
  But those two were the first on a fresh machine, which was slowest then. So they do not prove that patience cures it.

**Wrong guesses.** Spreading the leads triples the requests, but without gathering it was no better. A host's jurors lead nothing, and so cannot see an overload, but a rule for that gained nothing and was left out.

**Still open.** The p99 is hundreds of milliseconds as soon as the processors are full, and consumers were up to 10 s behind. A leader that is starved alone is still deposed, since its followers run on time.
