# An unreadable disk flooded the broker's messages

**How it showed.** A broker whose disk took writes and failed every read wrote 14,000 warnings in half a minute, at times ten in a millisecond.

**Cause.** Every failed read warned. And there was no end of them: a repair asks its own replica first, that read found damaged again what had just been repaired, and the next repair began at once.

**Fix.** While damage keeps coming back, a repair begins two heartbeats after the last at the earliest. Of each message about damage 30 are written at once, and then one in 10 s.

**Tests.** `damage_that_always_comes_back_is_not_repaired_without_rest`, `test_a_disk_that_reads_nothing_does_not_flood_the_brokers_messages`.

**Cost.** Only the metrics count all damage. A disk that recovers is repaired up to 200 ms later.
