# Two checks of the simulator were wrong

**Who found it.** The simulator's own tests, once other fixes had given their seeds new runs.

**"Brokers 1 and 1 differ in catalog."** A growth replaces the catalog's log by one whose positions begin again. At 6db2d2b7, seed 11 of `a_sole_brokers_old_disk_that_rejoins_as_a_learner_is_no_fork` wrote a checkpoint at term 2 and index 129 in both logs, one of generation 0 and one of generation 1. The check took them for one place. It now compares a single broker's catalogs with each other, and all other catalogs with each other.

**"An outage of the bucket has moved a lead."** In seed 961041 a leader handed over, once, for a short disk that was 68% full, and the check asked for 80%. But [the rule](../a-disk-that-fills.md) goes by the shard's share of the disk, which a busy shard fills while its neighbours are quiet. The check now accepts that case too, if the shard had used two thirds of its quota, and that quota is in keeping with the disk's true size. The transfer must still gain room, and happen only once.
