# A lead went back to a short disk whenever its log was empty

**Who found it.** The simulator: `weir-sim replay --reshaping --wild transactions 76`.

**How it showed.** A shard's lead left its preferred leader and came back every few seconds.

**Cause.** A lead leaves a slightly shorter disk once the log is two thirds full, and goes back while it is under half full. Both went by the present moment, and that log swung between 3% and 84% full.

**Fix.** A leader remembers its log's last peak for 30 s. It does not hand back to a voter that would have handed over at that peak.

**Cost.** A lead may go back to a short disk up to 30 s later.

**Test.** That seed is in `every_transaction_is_read_wholly_or_not_at_all`.
