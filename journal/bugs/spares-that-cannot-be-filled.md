# Repairs chose spares that could not be filled

**Found by** the independent testers of disks, of placement and of leads.

**How it showed.** Shards kept two copies beside a sound spare, because the chosen one had a stalled disk or was cut off from the survivors. Also, a quarantine ended because a shard's host limped.

**Cause.** The planner asked only whether a spare was ready and not limping, and a broker that holds nothing is not probed. A host was taken for the stand-in of the broker in quarantine.

**Fix.** `View::can_take_replica` asks about the disk and the links. A spare that fails it, or is in quarantine, is a repair's last choice, and spreading never takes it. A newcomer that fails it for 10 s is replaced, even from a more crowded rack, and its copy holds up no other. A host ends no quarantine.

**Test.** `a_repair_passes_over_a_spare_that_is_stalled_cut_off_or_in_quarantine`, `a_repair_chooses_again_if_its_spare_is_then_stalled_or_cut_off` and `a_hosts_trouble_ends_no_quarantine`.

**Cost.** A shard may have two replicas in one rack until the better spare is well. A disk that is merely slow is still tried again after each quarantine.

## On a crowded machine

One of the testers' cases failed once in a crowded run of a3d1acb5, and passed alone. That run's logs were not kept, and all three passed at a load of 140 on 32 cores. So these causes come from reading.

**A sound spare was in quarantine.** Crowding makes sound brokers limp. The planner ranked such a spare level with a stalled or cut-off one, which then won for holding least, and the shard kept two copies until the quarantine ended.
A spare that cannot be filled now comes last of all. `a_repair_takes_a_spare_in_quarantine_before_one_that_is_stalled_or_cut_off` failed before. A sound spare that limps at that very moment is still no candidate.

**The third replica limped too.** The case of the quarantine needs that one to stay well. If it limps or is strained, the quarantine ends by design.
