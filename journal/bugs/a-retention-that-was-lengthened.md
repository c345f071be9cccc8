# A leader that woke applied a retention that had been lengthened

**How it showed.** The catalog's leader was paused, and a topic's retention went from 12 s to for ever. When the old leader woke, every record of the topic was deleted.

**Cause.** Its maintenance checked the setting in its own stale catalog. The command was then offered to the new leader, and carried no condition.

**Fix.** Retention has a command of its own, `Expire`, in which each start names the retention that it was worked out by. The catalog passes over a start if that has changed.
Before cluster version 4, maintenance first has a command that changes nothing answered, and checks the setting again. So nothing goes that was not due under the setting of its time.

**Tests.** `test_a_catalog_leader_that_wakes_does_not_apply_a_retention_that_was_lengthened`, and `nothing_expires_by_a_retention_that_has_since_changed`.

**Cost.** A new command in the catalog's log and the archive, of about 20 bytes for each start.
