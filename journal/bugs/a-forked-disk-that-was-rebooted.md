# An old disk that had run alone, and was then rebooted, ruined the others' logs

**How it showed.** The first broker of a grown cluster started on a disk from when it was the only one, with its peers and the bucket down, and ran alone. It was rebooted, and the others came back.
The cluster never became whole again, not even once that disk was wiped.

**Cause.** [Only a leader looked for a fork](a-sole-voters-old-disk.md). After a reboot the replica was mute, and rejoined like any old disk. That takes the log with the highest term for the best,
and what a log has committed for a prefix of the others'. Neither holds for a fork.

**Fix.** Nothing on such a disk says whether it has run alone. So in a cluster that was founded with one broker, a sole voter's disk stops whenever it hears of voters that it does not know, mute or not.
Until it has heard a stranger's heartbeat, none of its replicas answers that stranger.

The simulator then showed that a broker which had stopped so sent heartbeats without pause, since its own never named its catalog's topics. That is mended too.

**Test.** `test_nor_does_it_harm_them_if_it_is_rebooted_before_it_hears_them`.

**Cost.** Such a disk no longer caught up by itself, even if it had never run alone. It does again, now that it [remembers](a-disk-that-remembers-running-alone.md).
