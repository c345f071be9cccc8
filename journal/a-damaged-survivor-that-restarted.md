# A damaged best survivor could still be given up while it restarted

**How it showed.** Of a shard's three voters one was gone, one had none of 1,000 unsealed records, and one was damaged after the 700th. The status advised a revival from the damaged one.
That broker went down, and `weir revive` chose the copy with no records, without waiting or asking for `--gone`.

**Cause.** [A voter that would restore the majority](a-survivor-that-restarted.md) need not be named, since nobody revives a log while it is up. But a damaged voter restores none.

**Fix.** A broker remembers what each replica had when it was last heard. One that could not vote, and had more than any copy that is up, must be named.

**Test.** `test_a_damaged_best_survivor_is_not_given_up_while_it_restarts`.

**Cost.** `--gone` is needed in that one more case. Nothing that brokers store or send changes.

**Still open.** A broker that has restarted since does not remember that. To it, that voter is like any that was down when the operator decided.
Of five brokers, the damaged survivor was killed after the dry run, and the broker that was asked restarted. `weir revive --shard 1 --accept-data-loss` then went on from a copy with no records,
and none of the 1,000 could be read. The runbook has `--gone` given whenever a broker is down, which covers it. `test_nor_is_it_if_the_broker_that_is_asked_has_restarted_too` is expected to fail.

**What was tried.** A shard's voter of which the broker remembers nothing must be named. That is two lines, and makes that test pass.
But it also refuses the plain command to a sole survivor that was started after the others were lost, since that broker knows no more in the one case than in the other.
`test_a_user_who_is_deleted_after_a_revival_loses_its_connections` revives in that way, and failed. So the cure changes what an ordinary revival needs, and it was not kept.
To keep on disk what the others last had would spare most of those revivals. That was not tried.
