# A broker with a new disk advises a revival of the catalog that cannot be run there

**How it showed.** The check of the promises wiped two of three brokers under load, and ran the status's command at whichever broker had given it.
At a wiped one, `weir revive --catalog --dry-run` went well, and `--accept-data-loss` failed each time with "broker 0 does not know broker 2; give --admin its admin port".
The runbook says only that its commands run "on a broker", so this breaks I4. 6cdd8af5 does the same.

**Cause.** The command sends its order to the best survivor's admin port, and takes that address from the status of the broker that was asked. Only the catalog has it, and a new disk has no catalog.
That broker has heard the survivor all the same, so it gives the advice. The chaos run never met this, since its operator asks a broker that kept its disk.

**Still open.** The refusal comes before anything is changed, and says what to do. At the survivor's admin port the same command works.

**Tried.** Each broker gave its admin port in its greeting, one without a catalog listed those in its status, and the command turned to the survivor. The test passed.
It was held back, since it changed what is sent at cluster version 3, which is frozen.
And the command would have followed an address that no catalog had recorded. That is too much for a refusal that says what to do.

**Test.** `test_the_catalog_is_revived_as_a_broker_with_a_new_disk_advises` is expected to fail.
