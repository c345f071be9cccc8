# A sole broker's old disk did not remember whether it had run alone

**How it showed.** In two ways. A broker that had said "old disk" was restarted out of the others' reach, and acknowledged records that were lost. And since [forks are stopped](a-forked-disk-that-was-rebooted.md),
every disk from the time with one broker asked to be wiped, also one that had never run alone.

**Cause.** Nothing on the disk said what it had done or heard.

**Fix.** The manifest now says one of three things.

| a fork is | from when | on hearing that the cluster has grown, it |
|---|---|---|
| possible | a sole voter gets its voice, at any start but its first | stops |
| ruled out | its founding, or when its catalog has other voters | rejoins, as any old disk does |
| found | it has stopped | stays stopped, also after a restart |

The status says "old disk" only once that is durable. If the other brokers are lost for good, `weir vouch` takes it back, and the broker stops again if it hears them.
The simulator's operator no longer wipes such a disk.

We tried keeping a sole broker the only voter until its peers' registration was archived, so that the archive always knows of the growth. That leaves the catalog on one disk for a whole outage of the bucket, which is the greater risk.

**Tests.** `test_an_old_disk_that_has_been_told_so_takes_no_record_after_a_restart`, `test_a_sole_brokers_old_disk_that_never_ran_alone_catches_up_by_itself`, `weir-sim run --growing`.

**Cost.** A copy of a single broker's disk that was made between two restarts still has to be wiped, since [the archive cannot rule a fork out](a-fork-that-the-archive-ruled-out.md). So does one from before cluster version 4, unless its term shows that it has run only once.
