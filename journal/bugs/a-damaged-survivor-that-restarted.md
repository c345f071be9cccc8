# A damaged best survivor could still be given up while it restarted

**How it showed.** Of a shard's three voters one was gone, one had none of 1,000 unsealed records, and one was damaged after the 700th. The status advised a revival from the damaged one.
That broker went down, and `weir revive` chose the copy with no records, without waiting or asking for `--gone`.

**Cause.** [A voter that would restore the majority](a-survivor-that-restarted.md) need not be named, since nobody revives a log while it is up. But a damaged voter restores none.

**Fix.** A broker remembers what each replica had when it was last heard. One that could not vote, and had more than any copy that is up, must be named.

**Test.** `test_a_damaged_best_survivor_is_not_given_up_while_it_restarts`.

**Cost.** `--gone` is needed in that one more case. Nothing that brokers store or send changes.

## The broker that is asked restarts too

**How it showed.** Of five brokers, the damaged survivor was killed after the dry run, and the broker that was asked restarted. `weir revive --shard 1 --accept-data-loss` then went on from a copy with no records,
and none of the 1,000 could be read.

**Cause.** What the others had was only in memory. To a broker that has restarted, that voter was like any that was down when the operator decided.

**What was tried.** Every voter of which the broker remembers nothing must be named. That also refuses the plain command to a sole survivor that was started after the others were lost, which is an ordinary revival.

**Fix.** Such a voter must be named, unless the broker that is asked can know that it never heard of a damaged survivor. The advice does without `--gone` only while a whole voter is up, and that one hears the survivor.
It stores that fact before it gives the advice, and keeps it until every log has a leader. So the plain command is taken only by a whole voter whose disk has no such note.

Before version 4 no disk can store that. A shard's revival takes the refusal, [now at every version](a-lost-voter-that-returned.md). Before version 4 the catalog's needs `--gone` already while a damaged best survivor is up. Whoever has counted on that one
has then named the others, and that command never gives it up.

**Test.** `test_a_damaged_best_survivor_is_not_given_up_if_the_broker_that_is_asked_has_restarted`, `test_a_damaged_best_survivor_is_not_given_up_by_a_broker_that_has_no_copy_and_never_heard_it`,
and `a_damaged_best_copy_of_the_catalog_has_the_lost_named_while_no_disk_can_remember_it`.

**Cost.** One more field in the log's manifest, in cluster version 4. `--gone` is needed in two more cases, both at a broker that has not heard a lost voter since it started:
if it is no whole voter of that log itself, and for a shard. The status's command has the flag then.

**Still open.** Before version 4, a plain `weir revive --catalog` at a broker that has restarted still gives that survivor up, as it would any lost voter. `test_nor_is_the_catalogs_before_version_4` is expected to fail.
The refusal that a shard gets was tried. It also refuses a sole survivor that was started after the others were lost, whose disk is the same, and so broke the ordinary revival of a catalog at that version.
[It was tried again](a-lost-voter-that-returned.md#still-open), with the same result. The command that the status advises is safe.
