# A lead went back to its preferred leader as an outage of the bucket ended

**How it showed.** At 71d5ef69, `weir-sim run --from 78008 --seeds 1 --growing --wild bucketless` failed with "an outage of the bucket has moved a lead".

**Cause.** No broker stood aside for the outage. A stand-in had led shard 0 since before it, because the preferred leader's quota was 51 KB to its 80, and a lead goes back only at two thirds.
Just after the outage the stand-in's quota dipped to 74 KB. So it handed the lead back, once, with the reason `Preferred`, and there it stayed.

**Not changed.** That rule is meant, and cost one transfer. The check (`keep_leaders_through_an_outage`) takes leaders that have rested for leaders that have no reason left to move,
which a stand-in always has. It could wait for the preferred leaders first, but with unequal quotas they may never lead. To excuse such a transfer would make it less strict.
