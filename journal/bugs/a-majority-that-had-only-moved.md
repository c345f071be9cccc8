# Brokers that a shard had left were taken for its lost majority

**How it showed.** Seed 412 of `--reshaping --lopsided`. With one disk harmed, a broker said that "a majority has disks that are empty or have lost writes",
and pointed to a revival. The shard was whole, on other brokers. For a few commits the simulator excused that.

**Cause.** An old disk named the voters of its time. One of those had been removed since, and had dropped its log, as it should.
The two heard each other before any present voter, and counted two lost disks of three. That stood for as long as they heard no present voter.

**Fix.** A removed voter says how far the log had gone. If that is beyond every log that has answered, the voters that are known are out of date.
The replica then says that it waits for whichever of them, and of the brokers that the catalog wants, have not answered. Once all have, it says that the majority is lost, as before.
The advice is unchanged: it is given only while the log has no leader, and first names the brokers to bring back.

**Tests.** `voters_that_a_log_has_left_behind_are_no_lost_majority_while_its_later_ones_are_silent`. The simulator's excuse is gone.

**Cost.** None. Only words have changed, and no rule of rejoining.
