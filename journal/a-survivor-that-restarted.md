# A shard was revived from nothing while its survivor restarted

**How it showed.** Under load, the only survivor of four shards was rebooted while `weir revive --shard 0,1,2,3 --accept-data-loss` ran. One shard was revived
from a broker that had no copy, and lost 3.6 s of acknowledged records that the survivor still held. 6cdd8af5 makes the same choice.

**Cause.** `choose_survivor` chooses among the brokers that are up at that instant. The command says that another "is down and may have more", and goes on,
since `--accept-data-loss` was given. But the operator gave it for the disks that were missing when they decided.

**Still open.** No fix has been tried. The command could ask for `--from` whenever no copy is up and a broker that may hold one is down.
The status's advice and the runbook for a shard that has lost every machine would then have to name that flag.

**Test.** `test_a_shard_is_not_revived_from_nothing_while_its_survivor_restarts` is expected to fail.
