# A sole voter's good disk called itself old

**How it showed.** A cluster had grown from one broker, and was drained back to it. That was restarted, and heard a broker that had been retired while it was away. It said "old disk", and served nobody.

**Cause.** The heartbeat named voters that it [did not know](a-forked-disk-that-was-rebooted.md), because it had not yet read its own catalog's log.

**Fix.** Until it has, such a heartbeat is ignored, so its sender stays a stranger. The next one is judged by the whole log.

**Cost.** None.

**Test.** `a_retired_broker_does_not_make_a_sole_voters_good_disk_pass_for_old`.
