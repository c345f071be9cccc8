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

**What is left.** The check does not see why a lead moved, so an election that the preferred leader happens to win would pass for that one transfer.
And on short disks it can still fail as the old one did. Of about 115 runs that were made to have short disks and this outage, one failed under both:
`--from 961041 --growing --wild bucketless`, with `disk_percent` 40 and the twist made to choose the outage. As that ended, a preferred leader gave its lead away in one transfer.
No broker stood aside.

**Why that lead moved.** The seed was replayed at 73064716 with each transfer's reason and each grant printed. The reason was `DiskShort`. That leader had the shortest disk, and three replicas on it.
In 38 s without a bucket they had filled 131,549 of the 144,764 bytes for its shards, mostly the two others, beyond their shares. So the quiet shard's quota fell from 48 KB to 24,954 bytes, while both followers had 49,924 or more.
A leader with under half of what the shard could have without it [hands over](a-disk-that-fills.md), and it did, once. That doubled the shard's room, and is what the rule is for.

Of 150 more runs that were forced in the same way, from seed 961000, two failed, and both by a `DiskShort` transfer. In one the lead came home 5 s later.

So the system is right, and the check asks too much of a disk that the outage fills. It is left as it is: it cannot see a transfer's reason, and to pass over every lead on a short disk would make it weaker.
If a run fails so, print the reason in `Leader::transfer_leadership`.
