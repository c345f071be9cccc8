# Replicas that cannot know that they were given up

**Who found it.** The design admitted it. The review of [what was left to try](what-is-left-to-try.md) suggested a lease.

**How it shows.** An operator restores the cluster, or revives a shard, while a majority of the old replicas still runs. Those reach their clients, but neither the bucket nor any broker that knows.
They acknowledge records, which the new log never has.

**No cure keeps the other promises.** Nothing was built, because of this argument. Take the replicas A, B and C of a shard, and two histories.

1. At some moment A and B lose the bucket and every other broker. The operator does nothing.
2. The same happens. The operator, who cannot reach A and B, revives the shard from C, or restores the cluster.

In both, A and B get the same messages and read the same clocks, so they answer alike. The first history is an outage of the bucket and of a minority.
There they must acknowledge for as long as their logs have room (I3 and [P8](../../docs/promises.md)), and at a low rate that has no bound in time. So they acknowledge in the second too.

A cure could then only change what the operator's command does. Add a third history, in which A and B are destroyed at that moment. The operator, C and the bucket see the same as in the second.
There the command must succeed in a bounded time, and with only what they have (P2). So it succeeds in the second too, and A and B acknowledge records after it that the new log cannot have.

| cure | the promise that it gives up |
|---|---|
| A lease that the bucket renews, and that the command waits out | Producers stop in every outage of the bucket that outlasts the lease, although the logs have room. |
| A lease that all the other brokers can renew too | They stop if one broker is down in such an outage. A restore gives up every broker, so it gains nothing there. |
| A lease as long as a log lasts | Every restore and revival waits for that long. |
| Every acknowledgement waits for the bucket | Producers stop in every outage of the bucket, and always wait for a PUT. |
| The command waits until the old replicas have answered | Nothing can be restored after a true disaster. |
| The old records are put into the hole when the replicas return | Consumers have passed the hole, so they would skip those records, and a second reading would differ from the first. |

Even a lease would lose what is acknowledged within it.

**What can be done has been done.** A replica stops as soon as it can know: from [the bucket or a peer](a-follower-that-knows-of-a-restore.md), and for commits as for records.
Both commands refuse while they can see the old brokers, and [name what they give up](a-revival-names-what-it-gives-up.md). The operator must stop those brokers, or keep clients from them.
