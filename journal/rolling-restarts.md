# Rolling restarts at full peak

**Problem.** At half rate on three brokers a rolling restart's longest gap was 220 ms. The first runs at full rate on nine gave **2.6 to 5.5 s**.
No record was lost. We first blamed the disk, which all nine share. The brokers' logs showed three other causes.

1. **The lead went back to a broker that could not serve.** A restarted replica holds every entry almost at once, so it counted as in sync.
   But it must apply its unsealed entries again, from disk, and it was elected up to four seconds before it had. A follower now says so in its
   answer to a heartbeat. Until it has finished it is not in sync, is the last choice for a hand-over, and lets the others stand first.
2. **It read too slowly.** In [the shared log](one-log-per-broker.md) a replica's entries lie in pieces of 35 to 100 KB, and each was one read.
   By arithmetic a busy disk gives about 50 MB/s that way, to a log that grows by 38. Neighbouring pieces now come with one read, if a quarter of
   what is read is wanted. Catch-up and reading a range back gain too. Several reads at once would waste no bytes, but need more threads; not built.
3. **A broker that had stopped was called in sync** for another second. Our script believed that, as an operator would, and stopped the next one,
   so that shards lost their majority. A follower that says it is leaving is no longer in sync, and the script also waits for the Kafka port.

| one run each, 30 s | longest gap | ack p99 |
|---|---|---|
| before | 5,203 ms | 3,582 ms |
| with 1 and 2: hand-overs now take 6 to 110 ms | 5,982 and 3,357 | 3,637 and 2,193 |
| with all three | 205 | 138 |

We did not run 2 or 3 alone. Forbidding a replica to stand at all while it applies would be simpler than a late turn, but after a power cut all of
them are applying, and each would then sit out a whole election timeout.
