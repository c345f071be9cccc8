# A leader that could not read its disk kept its lead

**How it showed.** Its disk took writes and failed every read. Four times a second it found damage and repaired it, and its shard sealed nothing for minutes.

**Cause.** A repair counts as done once it is written. Between two rounds the replica looked fit to lead.

**Fix.** A replica whose damage comes back after three repairs running transfers its leadership, and avoids leading for 30 s. That is the state of a broker that limps: no rule hands it a lead, so none can swing against this one.
It still leads if no other can, and if all are ill the lead stays where it is. Each time that the damage is back afterwards the spell doubles, up to an hour.

**Cost.** A disk that stays ill is tried again after each spell, which costs two transfers.

**Test.** `a_leader_whose_damage_comes_back_gives_up_the_lead_for_longer_each_time`, `the_lead_rests_though_damage_comes_back_on_every_replica` and `test_sealing_goes_on_though_a_leaders_disk_cannot_be_read`.
