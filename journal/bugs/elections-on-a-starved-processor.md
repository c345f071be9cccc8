# Elections and long gaps when the processor is overloaded

**Who found it.** The reviewer of scale, at b988c235. Three brokers on one core, offered up to three times what they carry, had 15 and 4 changes of term, and gaps of 9 s.

**How it shows now.** We offered `peak` for 12 or 20 s to three brokers on one core, in a debug build. They carried about 50 MB/s. Other work kept the machine's 32 cores at a load of 100 to 200.

| build | offered, MB/s | runs | with a pre-vote | with an election |
|---|---|---|---|---|
| unchanged | 60 | 1 | 1 | 0 |
| unchanged | 180 | 8 | 3 | 1 |
| [patient](../patches/patience-with-a-late-leader.patch) | 180 | 7 | 0 | 0 |

The one run had five changes of term, all on one shard. No run lost or repeated a record.

**The long gaps need no election.** Without any, some producer waited 9 s for a partition at 60 MB/s, and 19 to 28 s at 180, which is about as long as the whole backlog took.
Beside a light producer the flood got about half as much through, and some of its partitions got nothing for a minute. The light producer never waited over 0.6 s.

**Cause of the elections.** Followers heard nothing from a running leader for a whole timeout of 300 to 450 ms. We take it that its threads got no processor, which no follower can tell from a stop.

**What was tried.** In the patient build, a follower whose leader has lately been late waits up to 1.8 s longer. These runs are too few to show that it prevents elections.
And a leader that really stops within ten seconds of any hiccup would be replaced up to five times later. It was not kept.

[A fixed timeout of a second](../a-move-must-pay.md#the-election-timeout-stays-too) did not help either.

**Which promise it breaks.** SECURITY.md says that no client causes an election. So the bug is open.

**Test.** The case above showed once in nine runs, and each writes gigabytes. So `test_a_neighbour_who_saturates_the_leaders_processors_deposes_nobody` puts the leader and every known attack on one core, at the lowest priority.
It is expected to fail, and did in 7 of 8 runs. The attacks' own processes take a share of that core, so it shows a client on the broker's machine.
Plain floods were not enough: with all three brokers on one core, 32 or 128 connections that sent Metadata, or 32 that sent small records, deposed nobody in 9 runs of 10 s. Nor did no client, in 3.
