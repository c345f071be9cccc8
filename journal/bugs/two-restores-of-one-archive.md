# Two restores of one archive

**How it showed.** A machine that had taken part in a restore from a copy of the bucket was switched on beside the real restored cluster. Every log lost its majority, or took its records.

**Cause.** Brokers knew each other by the cluster's id and generation, which both restores shared.

**Fix.** The catalog keeps the random id of the restore's claim, and a greeting carries it.

**Test.** `test_a_machine_of_an_earlier_restore_is_switched_on_and_stops_nobody`.

**Cost.** A field in each, for restores of an archive that is at cluster version 4.
