# An empty shard spoiled a restore's advice

**Found by** a tester who followed the guide as a new user. After `weir add-shards`, a restore said that one shard "may lack any record", and told producers to send again "from the earliest of those times". That named no time.

**Cause.** A shard that has nothing to seal has no time, and the report left it to the operator to combine the times.

| option, weighed by reading | result |
|---|---|
| Have every idle shard seal now and then. | An idle cluster would write to its bucket for ever, and existing archives would gain nothing. |
| Store the time at which a shard was added. | It changes a format, and that time soon becomes as useless as none. |
| Leave out the shards that have no partition. | Chosen. If such a shard took records all the same, it got their partition after the archive's end, and so after every seal that is restored. |

The restore now prints the one time. A shard that has partitions and no timed seal may indeed lack any record of those, so the restore names them beside the time.

A shard whose partitions had been idle for a week still gave a time that was a week old, [until it was made to keep up](an-idle-shard-in-a-restores-advice.md).

**Test.** `test_shards_without_a_seal_leave_producers_a_time_from_which_to_send_again`.
