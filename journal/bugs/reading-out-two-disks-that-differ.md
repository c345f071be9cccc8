# The runbook threw away acknowledged records when two disks differed

**Who found it.** The independent tester of the operator's tools.

**How it showed.** A leader died with ten records that were never acknowledged, and its successor acknowledged five others at those offsets. The runbook said to keep the output of `weir read-out` that goes further, which lacked all five.

**Cause.** The longer log is not the newer one.

**Fix.** The runbook now merges the outputs, and drops only lines that are the same. To choose by the logs' last terms would spare the unacknowledged records, but would lose some if the newer disk is damaged.

**Test.** `test_the_runbook_keeps_what_was_acknowledged_though_another_disk_goes_further` runs the runbook's command. The program did not change.

**Cost.** Records that were never acknowledged are sent again too, as one disk's always were.
