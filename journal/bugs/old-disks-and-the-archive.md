# Old disks gave out sealed offsets again

**How it showed.** Every disk was put back to a backup. The status said that they were old copies, and the cluster acknowledged a record at offset 100 while the bucket held others up to 1,000.

**Cause.** An archive that had gone on without the catalog only raised an alarm.

**Fix.** A broker that starts without a proof reads the archive's newest segment, and serves no client until its catalog has that. A leader of the catalog that lacks it takes no command and does not announce itself.
So nothing is built on the old disks, the newer ones can still be put back, and otherwise the status advises a revival, which keeps all that was sealed.
Segments are compared, and not versions, since an old catalog's version grows by itself. Nothing is stored, so this holds at every cluster version.

**Tests.** `test_a_cluster_that_is_put_back_to_a_backup_reuses_no_sealed_offset`, `test_a_single_broker_whose_proof_is_spent_reuses_no_sealed_offset`,
`test_the_advice_brings_a_cluster_back_from_old_disks_with_all_that_was_sealed`.

**Cost.** One LIST and at most one GET at such a start. A cluster that lost power starts up to 5 s later if the bucket is down. If that answers afterwards, the brokers stop then.
