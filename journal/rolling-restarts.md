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

## What a stop does, and what the gates wait for

Before it stops, a busy broker has its shards seal nearly all that they hold, which takes up to 5 s. Then it transfers its leaderships.
So its stand-in has little to read back, and its next start little to scan. If franz-go has used it, it then tells clients where to go for up to 5 s more. It ends within 10 s in all.

**It is safe to stop the next broker once `weir status --wait` has returned on the one that you restarted.** It has then caught
up with the catalog, every log has a leader and all its replicas in sync, and no trouble is reported, save that the bucket is down or slow for every broker. A script can ask that broker's
`/v1/status` for the same: `caught_up`, no `troubles`, and each of `replicas` among `in_sync`, for the catalog and every shard.

- Do not ask another broker. For a second or so it may still call one that was killed in sync.
- An open Kafka port is not enough: the broker's replicas may still be catching up.
- `/readyz` is enough for a tool that waits for every broker. It fails until each log that counts on this broker has it in sync, and
  again if one has been without it for 5 s. It ignores a log that has had no leader for 10 s, so one shard's trouble takes no broker out of service.
  While [the secret is being changed](../docs/security.md#changing-the-secret), it also waits until no password needs the old one.
- `/readyz?cluster` is for a tool that asks only the broker that it restarted. It also fails while any log lacks a leader or a replica in sync, or has two voters that do not hear each other. Plain `/readyz` fails at one end of such a cut, once it has lasted 10 s.
- Any other trouble keeps `--wait` waiting, even a drained broker that still runs. It shows which. Mend that first.
- The bucket counts as slow for every broker once most leaders of shards hold producers back for it. Uploads that time out count only if every leader is behind, and a broker other than the restarted one finds the bucket slow.
  They also count once [trial PUTs](bugs/a-broker-whose-large-puts-fail.md) have failed at every broker, or one has landed at that leader and no other leader is uploading well. That can take a quarter of an hour, so give `--timeout`.
- `--wait --check` waits for the bucket too. Use it when you change the bucket's settings.
