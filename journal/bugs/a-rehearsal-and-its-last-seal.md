# The last seal does not always tell a rehearsal from the real history

**Found by** the independent tester of the recovery fixes. A restore takes the last era of [a backup with two histories](a-restore-that-was-tried-on-a-backup.md) unasked only if the other has sealed, and a later era has sealed since. That rule errs in both directions.

**It asks too often.** A rehearsal that was never started has no seal, so nothing outlives it. Every restore of a later era from that backup is refused until `--from-era` is given. That came with the rule.
Counting an era without a seal as outlived takes one condition. It was weighed by reading, and not made: a real era whose seals have not reached the copy looks the same, and a later rehearsal would then hide it.
`test_a_rehearsal_that_never_sealed_is_outlived` is expected to fail.

**It asks too seldom.** A resumed rehearsal that still runs when the real cluster dies can seal last, and one commit of a group is enough. The restore takes the rehearsal, with only a note on stderr, and lacks the real cluster's later records. That is what remains of the earlier bug.
The bucket cannot say which history the clients used. Asking at every fork would cure it, but one late segment would then put the question to every later restore. No fix was tried, since it was found just before the release.
`test_a_rehearsal_that_outlives_the_real_cluster_is_not_taken_unasked` is expected to fail.

**Since then** the rule is gone, and [a restore always asks](a-restore-guesses-nothing.md).
