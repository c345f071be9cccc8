# With an era, a dry run overlooked a running cluster

**Who found it.** The independent tester of the operator's tools.

**How it showed.** `weir restore --era 1 --dry-run` on a live bucket gave `lately_running: false`.

**Cause.** That path never looked.

**Fix.** It looks as the plain one does.

**Cost.** A fresh copy has the heartbeats too, and gets the same warning.

**Tests.** `test_a_dry_run_with_an_era_notices_a_running_cluster`.
