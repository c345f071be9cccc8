# The archive ruled out a fork that it could not know of

**How it showed.** A single broker's cluster grew while the bucket was down. Its first broker then ran alone on its old disk, with the bucket up, and was rebooted. It led the catalog, and the two others dropped their copies for it.

**Cause.** [A disk took itself for no fork](a-disk-that-remembers-running-alone.md) once the archive had nothing newer. The archive may never have heard that the cluster grew.

**Fix.** That question to the archive is gone. A fork is possible from a sole voter's restart until its own catalog has other voters.

**Test.** `test_a_fork_that_the_archive_could_not_know_of_harms_no_other_log`.

**Cost.** A copy of a single broker's disk that was made after a restart has to be wiped again, if it is put back after the cluster has grown. Most are now spared that: see the end.

**What was left.** The fork had by then sealed its own records, so the revival that followed gave up what the others had not sealed.
[A cluster no longer grows before the archive knows of it](growth-that-the-archive-did-not-know-of.md).

**Tried again, and undone.** Since the archive now knows of growth, we let a start that it had confirmed count as no fork. The disk that was rebooted while alone then caught up by itself.
But against a bucket that had lost the growth, as an old copy has, a fork no longer stopped, and superseded a healthy broker. `test_a_fork_that_the_archive_could_not_know_of_harms_no_other_log`
and `test_a_longer_log_that_a_fork_has_sealed_over_is_read_but_takes_no_record` both failed. A wipe costs only time, so it stays.

**The others can rule it out.** The disk now remembers the last boot in which it began to run alone, and the catalog the boot in which its only voter took in others. Heartbeats repeat that.
If the two agree, the others' logs went on from that very process, and this disk has done nothing since. So it rejoins as any old disk does. The bucket has no say in it, and a fork's boot is never the cluster's.
It costs one command at the growth, and a field in the manifest, the catalog and the heartbeat, from cluster version 4.
`test_so_does_one_that_was_rebooted_while_it_really_was_alone` now passes, and `test_but_one_that_has_run_alone_since_then_stops` holds the other side.

**Still open.** A copy from an earlier boot than that must be wiped, unless it is from the very first: `test_an_old_disk_from_before_the_last_restart_alone_catches_up_too` is expected to fail.
To name every boot in the catalog would not be safe. The next one may have begun on an earlier copy than this, which then has commits that the cluster never had.
