# A survivor was given up if a lost voter returned just as it went down

**How it showed.** Of a shard's three voters two were down, and the status advised `weir revive --shard 0` from the third. That one went down, and one of the two came back with none of the last 100 records.
The same command then chose that copy, with a warning, and without waiting or asking for `--gone`. No disk was damaged.

**Cause.** [A voter that would restore the majority](a-survivor-that-restarted.md) need not be named, since nobody revives a log while it is up. But it would restore one only with the voters that are up now.
Those may have been down when the operator decided.

**Fix.** A shard's voter must be named unless the broker that is asked has heard it beside every whole copy that is up. So when a whole copy comes up, a broker forgets what those had that left in its absence.
For shards this takes the place of [the note of a damaged survivor](a-damaged-survivor-that-restarted.md).

**Test.** `test_a_survivor_is_not_given_up_if_a_lost_voter_returns_just_as_it_goes_down`, at the voter that returns and at a broker without a replica.

**Cost.** `weir revive --shard` needs `--gone` if the survivor, or the broker that is asked, was started after the others were lost. The status's command has the flag then. Nothing that brokers store or send changes.

**Still open.** A plain `weir revive --catalog` gives up its survivor in this way, and with it the changes that were not archived. `test_nor_is_the_catalogs_if_a_lost_voter_returns_just_then` is expected to fail.
The voter that returns looks just like a sole survivor that was started after the others were lost. To refuse both would cure it. That [was tried](a-damaged-survivor-that-restarted.md), and broke the ordinary revival of a catalog, whose command would have to change.

A shard's survivor is still given up if it falls silent, with its sockets open, less than 1.5 s before the voter returns. It counts as up for that long, so a broker that hears both takes them to have been up together.
With the third voter's disk replaced, the plain command then lost all of 100 acknowledged records. `test_nor_is_a_shards_if_it_has_only_just_fallen_silent` is expected to fail.
No cure has been tried. One would be to note when each whole copy came up, and to forget a replica that is missed if it was last heard before that.
