# The removal of a voter was taken to be on disk, and was not

**How it showed.** In a review of [the fix for a power cut after a drain](a-power-cut-after-a-drain.md), and then in tests of the replica and the planner. That fix's own test passed, because the catalog's next entry usually takes the hint to disk in time.

**Cause.** There were three. The log says that a commit hint is written, and yet keeps it for its next real write. If the hint had gone with an earlier write, the replica waited for one that had ended, so a quiet log went on reporting its former voter. And the node looked for a bare `Retire`, which the planner wraps in a request.

**Fix.** A change of voters is followed by a `Flush`, which is a real write, and the replica waits for that. The planner itself holds the retirement back.

**Cost.** One small write for each change of voters, as was intended.

**Tests.** `a_removal_is_on_disk_only_after_a_write_that_is_no_mere_hint`, `a_commit_is_durable_once_it_is_flushed`, `a_former_voter_is_retired_only_once_its_removal_is_on_disk`.
