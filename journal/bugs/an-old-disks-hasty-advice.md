# An old disk advised a revival before it had listened

**How it showed.** A single broker's old disk was put back into a cluster of three. It heard the bucket first, and its status said that all voters' disks were old, and to revive the catalog. It said so for as long as the catalog had no leader.

**Cause.** A sole voter that the archive has left behind called the catalog beyond repair, though it can only speak for the voters that it knows.
A copy of which only the founding was known to be committed was also taken for none, and a revival from the bucket was advised.

**Fix.** It says so only once it has listened for 2 s, and while no peer has a newer catalog with other voters. Until then it reports its log as incomplete, so nobody is advised to vouch for it. A whole copy counts as one at any version.

**Test.** `test_an_old_disk_advises_no_revival_while_the_others_can_mend_it`.

**Cost.** A single broker on an old disk gets its advice up to 2 s later.

**The same mistake again.** That test once failed on a busy machine, with advice to go on from the bucket. By the message and the code, the archive had answered before the broker had applied its own log, so its old copy passed for none.
An old copy now listens first in that case too. `an_old_disk_that_has_yet_to_apply_its_catalog_listens_before_it_advises_a_revival` has that state. The race itself was not repeated on a real broker.
