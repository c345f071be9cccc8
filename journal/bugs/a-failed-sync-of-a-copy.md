# A failed sync left the mark, if it came while a deleted file was put back

**How it showed.** Seed 800852 of the plain plan: "stops on a sound disk: cannot put back a deleted segment (the sync failed)".

**Cause.** Every other write that fails erases the mark, since nobody knows what the disk then holds. The copy's was reported as a plain I/O error.
Had it been the copy's last block, a restart would have found a file of full size, perhaps torn, and a mark that vouched for it. We saw only the wrong error.

**Fix.** A copy that fails for any reason but a lack of room erases the mark too.

**Test.** `a_failed_sync_of_a_copy_erases_the_mark_as_any_other_does`.

**Cost.** That broker rejoins before it votes, as after any failed sync.
