# A disaster undid commits and deletions although the bucket answered

**Who found it.** The review of [what was left to try](what-is-left-to-try.md).

**How it showed.** An operator waited until `unsealed_bytes` was 0, and the restore still took a group's offset back. And a topic whose deletion had been confirmed came back.

**Cause.** That figure counted only records. A change of the catalog was answered once it had committed, which is one PUT before the archive has it.

**Fix.** The figure also counts the entries that commit or delete offsets.
A request that deletes or purges a topic, trims records, or takes a right or a password away is answered only once the archive has that.
At first that wait ended when the catalog's leader died, as the tester of this change showed. It now goes on through an election.

**What is left.** A revocation must work in an outage of the bucket too, and it is in force once it has committed. So the request waits only while the archive is being written, and for half its timeout at most.
What only the lost disks had cannot come back.

**Cost.** Such a request takes two or three more round trips to the bucket. In the first seconds of an outage it takes up to 12 s.

**Tests.** `test_a_restore_keeps_every_commit_once_no_bytes_are_unsealed`, `test_a_restore_undoes_no_deletion_that_was_confirmed_while_the_bucket_answered`.

**A later lead.** The tester of the operator's tools once lost a group's undeletion in this way, at cluster version 5, in runs that mix this build with 3e6cb107. That release does so by itself. After an undeletion with the bucket down, it reported 0 unsealed bytes, and this build at version 5 reported 11. The loss was not seen with this build alone.
