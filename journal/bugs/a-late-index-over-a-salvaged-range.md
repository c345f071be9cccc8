# A late index object over a salvaged range stopped a restore

**How it showed.** A shard was revived, and what its survivor had salvaged was folded. A copy of the bucket lacked only that index object. `--skip-missing` refused to restore anything.

**Cause.** The restore [undoes recent folds](an-object-that-one-partition-lacked.md). If the index object is missing, it takes what was under it from the segments. It looked only at `Seal` commands, and salvaged ranges are in the `Revive`.

**Fix.** It looks at both.

**Test.** `a_late_index_object_over_what_a_revival_salvaged_costs_nothing`.
