# A revival just after the upgrade took groups back, though it lost nothing

**Who found it.** An independent tester of the upgrade.

**How it showed.** A copier committed at cluster version 5. After `weir upgrade finish`, a revival from a survivor that had everything took its group back, and the input was copied twice.

**Cause.** Version 5's markers do not say where their transactions wrote. A fallback without that counts as torn by any disaster, until about three seals have settled it.

**Fix.** At version 6, a leader that has such fallbacks asks every shard for its last transactional write, and logs the answers as their outputs. Another marker without a proof makes it ask again.
The goals that a leader already asks for would not do, since a goal is only the entry after the last cut.

**What remains.** A shard that is lost before it answers, in the second after the upgrade, leaves no way to know. Its groups go back, and skip nothing.

**Cost.** Two notes and a change, all of version 6. A shard logs that change once.

**Tests.** `test_a_revival_that_loses_nothing_just_after_the_upgrade_takes_no_group_back`, `a_group_of_version_5_goes_back_only_if_a_log_ends_before_its_last_write`.
