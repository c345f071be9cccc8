# A missing marker that its broker cannot write again stops the others' sealing

**How it showed.** `weir-sim run --from 55000111 --seeds 1 --growing --wild bucketless` failed. Another build may take another course from that seed.
A cluster was restored while the old one's brokers still ran. Brokers 1 and 3 restarted, and broker 2 then lost its way to the bucket for good.
To the end of the run, 1 and 3 said "it does not find what another broker has written, and is asking the others again". The logs filled, and took no more records. On a later build the same seed failed sooner, as broker 1 stood aside in an outage.

**Cause.** A broker that is confirmed deletes the markers of its earlier processes, and a marker's key names no generation. A trace of the markers showed this:

| second | |
|---|---|
| 24.972 | The old broker 2 writes its marker. |
| 25.393 | The restore is done. |
| 25.434 | The restored broker 2 writes its marker, for the only time. |
| 25.574 | The old broker 2 has been confirmed by its own peers, and deletes that marker. |
| from 26.173 | Every process that starts looks for it in vain. |

A broker seals only once it has found the marker of every other that is confirmed (I13). One whose marker has gone writes it again when anything is amiss.
One that has lost the bucket cannot, and stays confirmed. So whoever did not find that marker earlier waits for as long as that broker runs.

**A cure that works, and was held back.** After it has listed the markers, a broker looks whose the archive is (`weir_archive::owner`), and deletes none if it is a later generation's.
A restored broker writes its marker only after the restore's claim, so a listing that has that marker is followed by a look that finds the claim.
Who may seal is decided as before, and no format changes. It costs a LIST and a GET at a start. Its unit test failed without it and passed with it, and the seed passed.

But those requests give simulated runs another course, and `a_lead_may_leave_a_short_disk_that_an_outage_of_the_bucket_fills` then failed.
After the outage, a stand-in handed shard 0 back to its preferred leader. Within 0.3 s the catalog made that stand-in the preferred one, and the lead went back again.
The check excuses a transfer only to the broker that is preferred at the end. Each of those steps follows its rule, since the planner evens out the leads only once no stand-in is left. With a check that excuses one such transfer, all the simulator's tests passed.
But that check is more lenient, and on its new course the seed has no `DiskShort` transfer, so the test would no longer show what it is named for. None of 85 forced seeds could take its place.
One of them, 961082, failed with the cure under both checks: a leader whose disk was 92% full handed over with the reason `LogFull`. So the cure was left out, and the test as it is.

**What that cure would leave.** A marker that is deleted by hand, by a lifecycle rule or by an earlier build has the same effect, if its broker loses the bucket before it has written it again.
To pass over a confirmed broker that is out of reach would end that, and so would having it give up its confirmation. Neither was built, since both let seals go to a copy.
Let the cluster's bucket be down, and the others be restarted on a copy that is older than that broker's marker. Every broker then sees just what it would if they had been restarted on the right bucket, and the marker deleted.

**Test.** `the_missing_marker_of_a_broker_that_has_lost_the_bucket_stops_no_other` is expected to fail.

**Since cluster version 5 the cure is in.** It looks for the restore's claim with one GET, and only if there is a marker to delete. Its test is `a_survivor_of_a_restore_leaves_the_marker_of_the_restored_broker_with_its_id`. The test above still stands for a marker that somebody else deletes.

## A second reading

One more cure was thought through, and not built. A broker that has lost the bucket could withdraw its question once a segment has been archived since it wrote its marker. Any whole copy that has that segment would have had the marker too.

But a copy that is still being made, or that leaves out `markers/`, has the one without the other. And a majority that was restarted on a copy while that broker was cut off has archived such segments there.
In both cases the missing marker is all that stops sealing into the copy, after which the logs drop those records. So that cure trades a hang for a loss, and the argument above holds. The bug stays open.
