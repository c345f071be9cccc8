# A survivor was given up if a lost voter returned just as it went down

**How it showed.** Of a shard's three voters two were down, and the status advised `weir revive --shard 0` from the third. That one went down, and one of the two came back with none of the last 100 records.
The same command then chose that copy, with a warning, and without waiting or asking for `--gone`. No disk was damaged.

**Cause.** [A voter that would restore the majority](a-survivor-that-restarted.md) need not be named, since nobody revives a log while it is up. But it would restore one only with the voters that are up now.
Those may have been down when the operator decided.

**First fix.** A shard's voter had to be named unless the broker that was asked had heard it beside every whole copy that was up. For shards this took the place of [the note of a damaged survivor](a-damaged-survivor-that-restarted.md).
But a silent broker counts as up for 1.5 s, so one that had just lost power seemed to have been beside the voter that returned. The plain command then lost all of 100 acknowledged records.
Nor does it help to have been up together, if the survivor goes before the other has caught up.

**Fix.** There are two parts.

- A voter that was heard leaving must be named, unless a leader has called every whole copy that is up in sync since that copy was last away. Such a copy has what any earlier survivor had committed,
  and beside it no whole voter can have been a sole survivor since. This holds for the catalog too. A shard's voter that was never heard must be named in any case.
- The advised command names the lost in `--gone` whenever its survivor may have more than the bucket: always for a shard, and for the catalog while a change is not archived. A dry run without the flag says to add it.
  That command never gives up a broker that it does not name, whoever is asked, and however late. The plain one is still taken there.

**Tests.** `test_a_survivor_is_not_given_up_if_a_lost_voter_returns_just_as_it_goes_down`, `test_nor_is_a_shards_if_it_has_only_just_fallen_silent`, and
`a_survivor_is_not_given_up_for_a_voter_that_was_up_beside_it_but_had_not_caught_up`. For the advice, the `as_advised` cases of the first two tests under "Still open".

**Cost.** `weir revive --shard` needs `--gone` if the survivor has not caught up since it was last away, or the broker that is asked was started after the others were lost. So does `--catalog` in the first case, at a broker that heard the others leave.
The advice in the status has one more field, `counts_on_a_survivor`. Nothing that brokers store or send each other changes.

## Why a shard's sole survivor that starts late is refused

The plain command used to work there, and `test_a_user_who_is_deleted_after_a_revival_loses_its_connections` used it. It cannot work again and keep every survivor. Take voters A, B and C, where C is killed and the bucket goes down.

| | ordinary | loses records |
|---|---|---|
| 1 | | A and B acknowledge records. |
| 2 | A and B are lost. | A is lost. The operator reads that B survives, and then B restarts. |
| 3 | The bucket and C come back, and C is given the plain command. | The same. |

C's disk, its copy of the catalog, the bucket and all that C hears are the same in both. A and B could leave word only in the bucket, and must acknowledge records while that is down.
So C does the same in both, and it refuses. The refusal gives the flag with which the ordinary revival goes through.

## Still open

A plain command, where the advice had `--gone`, can still give up the survivor. Each of these is expected to fail.

| test | the history | looks just like |
|---|---|---|
| `test_nor_is_a_shards_at_a_voter_that_was_only_cut_off[plain]` | C is cut off instead of killed, and is asked without having restarted. | A and B were lost together, with C in sync: the most ordinary revival. |
| `test_nor_is_the_catalogs_if_a_lost_voter_returns_just_then[plain]` | The one above, with changes to the catalog for records. | The ordinary one above. |
| `test_nor_is_the_catalogs_before_version_4` | [B is damaged, and C forgets that in a restart.](a-damaged-survivor-that-restarted.md) | The same. |

Where the two look alike, only the command can say which it is. The cure is then to refuse both, and that was built in two forms. They were run against the reproductions of earlier bugs, which give the documented command, of which 42 passed.

- A voter of the catalog that was never heard must be named, as a shard's must. That cured both of the catalog's tests, and broke 6 reproductions, in which a voter that was away revives the catalog alone.
- Every broker that is down must be named. That includes the first, and broke 11 more.

Neither was kept, since the documented command has to go on working for an ordinary revival. The catalog differs from a shard in that it gives up no record, and P1 already allows it to lack what was not archived.

Two narrower rules were built for a shard. Each cured a history, and each was undone because it also refused the ordinary revival now and then: A and B are killed, and the documented command goes to C.

| the rule | it cured | it also refused |
|---|---|---|
| A voter that fell silent with its socket open must be named. | C is cut off. | If C stalled for 0.3 s as the others were killed, on busy cores: 15 of 96 runs, and none of 48 without the rule. |
| With that, a voter that its leader reports out of sync has not kept up. | C is paused instead, and then reads what has waited. | If C stalled for a second as the others were killed, even without that load: 3 of 4 runs, and none of 4 with the first rule alone. |

In each of those 15, C had not missed both half a second after the kills. By reading, a broker's last heartbeat and the news of its closed socket come by different connections. If the heartbeat is taken last, the killed broker is up again, and then falls silent.
The first rule could allow for that, which was not built. It would still refuse the revival after any loss of power. And with both rules, C still gave up B if its connections had been reset, as by a firewall: that looks like two processes that ended.
