# A retired first broker's old disk does not stop

**How it showed.** A second broker joined a cluster of one. The first was drained in the two seconds before the shard got a second replica, after which a drain is refused.
The second took over and was restarted. Then a copy of the first one's disk was started while the bucket was down, and was falsely vouched for.
It gave out offsets that the second had given out, and went on beside it. If the copy was made after the second had registered, the second stopped as an "old disk", and its status advised an empty disk.

**What is broken.** P1's limits let a false vouch lose records, and a copy from before the join hears nobody, so it is within them. It still reuses offsets beside a broker that is up and knows better.
The later copy breaks P9, which has it stop as soon as it hears another broker. And no limit lets a sound broker stop, or be told to give up the only true log.

**Cause.** The rules in `node/node/strangers.rs` count on the true cluster to speak first, and take a retired voter for the sign of it. Here both sides are sole voters that may be forks.

- The copy is from before the second joined. It does not know the second's address, and a retired broker is dialled only while it dials (`is_switched_off`). By reading, a connection would not be enough: each sends no heartbeat until it has had the other's (`keeps_out`).
- The copy knows the second as a learner, and so sends it heartbeats. They name a retired voter and a commit that the true log lacks, which is just how a fork knows the cluster (`went_on_with_the_retired`). So the second stops. The copy sees no voter that is a stranger or retired, and goes on.

**What was tried.** Of two sole voters, the one that the archive has answered for goes on. It dials the retired and sends them a heartbeat that claims no lead. The other stops if a learner of its log votes alone and has committed what it lacks.
Without the dialling that cured only the later copy. With it, the test passed for both, in one run. So did the 25 neighbouring tests of old disks that there was time for, of 51.

But it is a cure in part. If the second broker restarts during the outage, the archive has answered for neither, and both cases failed as before: the copy went on, and the later one stopped the sound broker.
And by reading it opens a hole. The archive's answer does not rule out a fork, since a retired broker can be taken back while the bucket is down. A fork that has the answer would then go on, and could stop a true sole voter that has none.
So it was held back. It was not shown that no fix exists. One that was not tried is to refuse the drain of a catalog's only voter while a single broker would stay, which would not help a cluster that has already done it.

**Still open.** `test_a_retired_first_brokers_old_disk_stops_and_its_successor_goes_on` is expected to fail for both copies. It is skipped if the machine is too busy to drain within those two seconds.

**What to do.** Stop the copy. If the second broker has stopped, `weir vouch` there lets it go on from its own last offset. The copy also stops by itself once it reads the bucket. Both were tried on real brokers.
