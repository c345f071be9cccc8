# A late retirement that ended the next drain

**How it showed.** In a test of the planner, a `Retire` was applied after its drain had been undone and a second one had chosen the broker's successors. The broker was retired while they were still copying, so its operator would have switched it off.

**Cause.** Only the planner checks that every log does without the broker, and its command carried no version.

**Fix.** It [carries the version](a-late-change-that-undid-a-later-one.md) that it was planned on, and is rejected if the broker has been drained or taken back since.

**Cost.** None. Before cluster version 4, only the leader's check for commands that were overtaken applies.

**Test.** `a_retirement_that_comes_late_does_not_end_the_next_drain`.
