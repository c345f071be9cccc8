# A vouch for an empty disk said that it had worked

**Found by** the independent tester who checked the record of clients' requests.

**How it showed.** One broker of three was down, and another had an empty disk. `weir vouch` for that disk printed "Vouched" and succeeded, but every log went on waiting. Nothing was lost.

**Cause.** A replica without a log rightly ignores a vouch. The admin port reported that only for a damaged voter, and an empty disk names no voters.

**Fix.** If no log that was meant can take the vouch, each of which the broker has no copy is reported, and the command fails. So does `--shard` for a shard that the broker does not hold.

**Test.** `test_a_vouch_for_an_empty_disk_is_refused`.

**Cost.** None. A vouch for a broker that needs none still succeeds, so that a script may repeat it.
