# `weir dev` did not start after an early power cut

**How it showed.** Its brokers' settings files had no bytes, and it complained of the bucket's name.

**Cause.** They were written in place and never synced.

**Fix.** Each is written as a draft, synced and renamed. An empty one counts as missing.

**Cost.** Two syncs for each broker at a start.

**Test.** `test_weir_dev_starts_after_a_power_cut`.
