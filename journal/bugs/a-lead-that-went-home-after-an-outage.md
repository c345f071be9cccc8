# A lead went back to its preferred leader as an outage of the bucket ended

**How it showed.** At 71d5ef69, `weir-sim run --from 78008 --seeds 1 --growing --wild bucketless` failed with "an outage of the bucket has moved a lead".

**Cause.** No broker stood aside for the outage. A stand-in had led shard 0 since before it, because the preferred leader's quota was 51 KB to its 80, and a lead goes back only at two thirds.
Just after the outage the stand-in's quota dipped to 74 KB. So it handed the lead back, once, with the reason `Preferred`, and there it stayed.

**The check was wrong.** That rule is meant, and cost one transfer. The check (`keep_leaders_through_an_outage`) took leaders that have rested for leaders that have no reason left to move,
which a stand-in for a short disk always has. It cannot wait for the preferred leaders first, since they may never lead. To give the disks more room would change what the seeds do.

**Fix.** The check now lets one transfer pass, if all of this holds: the plan has short disks, a stand-in led the shard before the outage, the preferred leader had not lost the bucket,
and that one now leads, in the very next term. Every other term must be as it was. A stand-in that stood aside could pick that leader by chance, so in such a run the check also fails if any broker stands aside for the outage, even one that leads nothing.
Runs without such a stand-in are checked as before.

**Test.** That seed passes. With a broker that stands aside at once, and not after 15 s, it fails with "an outage of the bucket has made broker 2 stand aside".

**What that left.** The check did not see why a lead moved, so an election that the preferred leader happened to win would pass for that one transfer.
And on short disks it could still fail as the old one did. Of about 115 runs that were made to have short disks and this outage, one failed under both:
`--from 961041 --growing --wild bucketless`, with `disk_percent` 40 and the twist made to choose the outage. As that ended, a preferred leader gave its lead away in one transfer.
No broker stood aside.

**Why that lead moved.** The seed was replayed at 73064716 with each transfer's reason and each grant printed. The reason was `DiskShort`. That leader had the shortest disk, and three replicas on it.
In 38 s without a bucket they had filled 131,549 of the 144,764 bytes for its shards, mostly the two others, beyond their shares. So the quiet shard's quota fell from 48 KB to 24,954 bytes, while both followers had 49,924 or more.
A leader with under half of what the shard could have without it [hands over](../a-disk-that-fills.md), and it did, once. That doubled the shard's room, and is what the rule is for.

Of 150 more runs that were forced in the same way, from seed 961000, two failed, and both by a `DiskShort` transfer. In one the lead came home 5 s later.

So the system is right, and the check asked too much of a disk that the outage fills. Seed 961025 still showed it: 17 s into the outage, a leader whose disk was 90% full handed over, once.

**The check now sees each transfer's reason**, which the outbox names. On short disks, each new term of a shard must come of a transfer in the term before, be led by that transferee, and be one of these:

| reason | passes if |
|---|---|
| `DiskShort` | that broker's disk is 80% full by the simulator's own count, the shard's quota then rises by three quarters or more, and that broker has not done so before |
| `Preferred` | it goes to the preferred leader, and that has not lost the bucket |

In two ways it is stricter than before. An election that the preferred leader happens to win no longer passes. And no broker may stand aside in any run that has short disks. Runs without them are checked as before.
With a broker that stands aside at once, it failed 16 forced seeds of 16.

**Test.** `a_lead_may_leave_a_short_disk_that_an_outage_of_the_bucket_fills` is seed 961025.
