# A partition that was given back empty

**How it showed.** A shard with all three disks gave a partition back to a revived catalog, lost its 500 records, and never sealed again. It took a second revival while another shard waited, or an upgrade just after the revival.
In the simulator it showed as a commit of the lost records' offset that was refused as beyond the end.

**Cause.** The catalog worked the partition's first offset and leader epochs out again. It guessed from its earliest revival whether the shard had been revived since, and went by the present cluster version. The ledger took the result for another partition.

**Fix.** `RecoverTopic` carries the version of the assignment that it comes from, so the guess is gone. A ledger keeps a partition whose epochs alone have risen, if the assignment says that the catalog was revived. The epochs are not taken from the ledger, since a shard also gives back partitions that other shards hold.

**Test.** `tests/recovery/test_catalog_revivals.py`.

**Cost.** A field in the command and one in the assignment, since cluster version 4. It holds for partitions that were added at any earlier version.
