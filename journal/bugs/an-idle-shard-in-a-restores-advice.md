# An idle shard made a restore's advice a week old

**Found by** reading, when [the case of an empty shard](an-empty-shard-in-a-restores-advice.md) was fixed.

**How it showed.** It was not met on real processes. A restore tells producers to send again from the oldest of the shards' last seals. One shard that had been idle for a week made that a week, and all that was sent again would be stored twice.

**Cause.** The bucket could not show that a shard had taken nothing since its last seal.

**Fix.** A shard with nothing to seal cuts an empty range once another's last seal is ten minutes later than its own. Its leader looks every five. So the advice is at most about a quarter of an hour older than the newest seal.

| option | verdict |
|---|---|
| Every idle shard seals now and then. | An idle cluster would write to its bucket for ever. |
| A command by which a shard tells the catalog that it is idle. | It is cheaper than a checkpoint, but needs a cluster version, and a proof that its sender still leads. A seal has both. |
| **An idle shard only keeps up with the others.** | In an idle cluster the time is old, but nothing was sent since that the bucket has. |

The ten minutes are a new threshold. They trade the checkpoints of idle shards against what is sent twice. Since a leader looks twice in that time, shards that catch up do not set each other off again.

**Cost.** Beside busy shards, an idle one writes a checkpoint about four times an hour.

**Test.** `an_idle_shard_does_not_leave_a_restore_with_an_old_time_to_send_again_from`.
