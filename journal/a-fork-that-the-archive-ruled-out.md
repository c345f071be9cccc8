# The archive ruled out a fork that it could not know of

**How it showed.** A single broker's cluster grew while the bucket was down. Its first broker then ran alone on its old disk, with the bucket up, and was rebooted. It led the catalog, and the two others dropped their copies for it.

**Cause.** [A disk took itself for no fork](a-disk-that-remembers-running-alone.md) once the archive had nothing newer. The archive may never have heard that the cluster grew.

**Fix.** That question to the archive is gone. A fork is possible from a sole voter's restart until its own catalog has other voters.

**Test.** `test_a_fork_that_the_archive_could_not_know_of_harms_no_other_log`.

**Cost.** A copy of a single broker's disk that was made after a restart has to be wiped again, if it is put back after the cluster has grown: `test_so_does_one_that_was_rebooted_while_it_really_was_alone` is expected to fail.
To tell such a disk from a fork, the catalog would have to name each of that broker's starts.

**Still open.** The fork has by then sealed its own records, so the revival that follows gives up what the others had not sealed: `test_a_fork_that_the_archive_could_not_know_of_costs_the_others_no_record`.

No rule can prevent it. The cluster's growth is recorded only on the other brokers, which are down, and on the disk that was replaced. So the fork sees just what a single broker sees after a power cut,
and that must start by itself and seal. Both sides have then acknowledged different records at the same offsets, and one side's must move or go.

| a cure | why it is not taken |
|---|---|
| Take no second voter until the archive knows of it. | It saves no record. The story needs the first broker's newer disk to be gone, which would then have had the only copy. And it loses them whenever that disk dies during the outage. |
| Have a single broker wait for `weir vouch` after every power cut. | A cluster that lost power would no longer start by itself (P9). |
| Let the revival keep the others' records beyond the hole. | It is possible, and has not been tried. A salvage must continue the sealed history, so it would have to renumber them. And both sides may have given one id to different topics. |

The others' records can be copied out first: while they cannot reach the bucket, they serve all of them.
