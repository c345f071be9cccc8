# One unanswered PUT stopped sealing for 150 s

**How it showed.** A proxy swallowed one PUT. Sealing stopped for 150 s while the status said that all was well. If it was the claim of a clean stop, no log had a leader meanwhile.

**Cause.** Every PUT had the timeout of a full object, and a trouble needed an error or a log that was 70% full.

**Fix.** [A small PUT is given up after 30 s](a-narrow-bucket.md). A leader has a trouble once its oldest unsealed record is a minute older than twice `seal.interval`.

**Cost.** None.

**Test.** `tests/history/test_bucket_outages.py`.
