# A retired first broker's old disk does not stop

**How it showed.** A second broker joined a cluster of one. The first was drained in the two seconds before the shard got a second replica, after which a drain is refused.
The second took over and was restarted. Then a copy of the first one's disk was started while the bucket was down, and was falsely vouched for.
It gave out offsets that the second had given out, and went on beside it. If the copy was made after the second had registered, the second stopped as an "old disk", and its status advised an empty disk.

**What is broken.** P1 lets a false vouch lose records, so what the copy takes before it can hear anybody is within that limit. But P9 says that such a disk stops as soon as it hears another broker, and this one goes on reusing offsets (P3) beside one.
And no limit lets a sound broker stop, or be told to give up the only true log.

**Cause.** The rules in `node/node/strangers.rs` take the true cluster to have several voters, or to speak first. Here both sides are sole voters that may be forks.

- The copy is from before the second joined. Each keeps the other out until it has heard its heartbeat, the one as a stranger and the other as retired (`keeps_out`). Neither sends one to a broker that it keeps out, so neither ever hears.
- The copy knows the second as a learner, and so sends it heartbeats. They name a retired voter and a commit that the true log lacks, which is just how a fork knows the cluster (`went_on_with_the_retired`). So the second stops. The copy sees no voter that is a stranger or retired, and goes on.

**Still open.** `test_a_retired_first_brokers_old_disk_stops_and_its_successor_goes_on` is expected to fail for both copies. It is skipped if the machine is too busy to drain within those two seconds.

**What to do.** Stop the copy. If the second broker has stopped, `weir vouch` there lets it go on from its own last offset. The copy also stops by itself once it reads the bucket. Both were tried on real brokers.
