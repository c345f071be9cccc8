# A damaged best survivor could still be given up while it restarted

**How it showed.** Of a shard's three voters one was gone, one had none of 1,000 unsealed records, and one was damaged after the 700th. The status advised a revival from the damaged one.
That broker went down, and `weir revive` chose the copy with no records, without waiting or asking for `--gone`.

**Cause.** [A voter that would restore the majority](a-survivor-that-restarted.md) need not be named, since nobody revives a log while it is up. But a damaged voter restores none.

**Fix.** A broker remembers what each replica had when it was last heard. One that could not vote, and had more than any copy that is up, must be named.

A broker that has restarted since does not remember that. To it, that voter is like any that was down when the operator decided. The runbook has `--gone` given whenever a broker is down, which covers it.

**Test.** `test_a_damaged_best_survivor_is_not_given_up_while_it_restarts`.

**Cost.** `--gone` is needed in that one more case. Nothing that brokers store or send changes.
