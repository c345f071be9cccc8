# A restore overlooked a missing object that an earlier era had folded

**Who found it.** The independent tester of the operator's tools.

**How it showed.** A cluster was restored with `--era 1`. A copy then lacked an object that was seconds old, and was restored with `--era 2 --skip-missing`. The report named nothing, and a consumer stuck at that object.

**Cause.** A restore looks for what was sealed since a snapshot that is one backup window old. It took only snapshots of the last era, however young that was.

**Fix.** If the era is younger than the window, the search begins at a snapshot of an earlier one. The segments since then say only what lies under an index object, and when each range was cut. They are never replayed, since some may have been given up.

**Cost.** Such a restore reads those segments too.

**Test.** `a_late_object_is_noticed_though_it_was_folded_in_an_earlier_era`.
