# A cluster that is down to its last survivor is not treated as a single broker

The rules for a sole voter turned on how many brokers the cluster was founded with. A drain never takes three brokers down to one, but a revival can.

## It grows before the archive knows

**How it showed.** Three brokers were revived on the last disk, which was then copied. Two brokers with new ids joined during an outage of the bucket, and acknowledged 900 records.
The copy was put back, and started beside the two lost ids on empty disks. It gave out the first of those 900 offsets again (P1).

**Cause.** Only a cluster that was founded with one broker [waits for the archive before it grows](a-second-broker-that-held-nothing.md). A larger one's sole voter waits for answers from as many brokers as it was founded with, and those need not be the ones that know better.

**Fix.** A revived catalog's sole voter waits for the archive too.

**Test.** `test_the_last_survivors_old_disk_does_not_pass_for_the_cluster_that_grew_from_it`.

**Cost.** It takes in a new id only while the bucket works, and feeds no other broker while such a registration waits. It is part of cluster version 4.
It also stays the only voter for that long. If its machine restarts meanwhile, even after a clean stop, it waits for the lost brokers although the bucket is back. The status then advises `weir vouch`.

## It does not start alone

**How it showed.** The two lost brokers were retired. After a clean stop and a reboot the survivor served nobody, although the bucket was up. P9 has it start by itself.

**Cause.** It still waited for those answers. They are also the guard against a copy of this disk, once the cluster has grown again, so they could not just be left out.

**Fix.** A revived cluster that has one broker left is a single broker, with all of that one's guards (`brokers_to_start` in the catalog, and `node/node/strangers.rs`).
It listens for strangers, starts only once the archive has nothing newer, remembers that it may have run alone, and stops if it hears that the cluster had grown.

**Test.** `test_the_last_survivor_starts_by_itself_once_the_others_are_retired`, and `test_nor_does_its_old_disk_then_pass_for_the_cluster_that_grew_from_it`.

**Cost.** It is part of cluster version 4. The survivor has a single broker's limits too: it needs the bucket to start, and a rollback of its disk that takes nothing sealed goes unnoticed.

## It takes the retired brokers back

**How it showed.** The survivor grew by `weir drain --undo`. Its disk from before that ran alone on a false vouch, and went on serving when the other two returned.

**Cause.** A fork was told by voters that it had never heard of, and it had heard of the retired.

**Fix.** A retired broker is kept from the logs until its heartbeat is heard, as a stranger is. That shows a fork if it names a retired voter and has committed an entry that this log lacks, or if it is of a later incarnation.
The name alone is not enough, since a broker that was retired while it was away may still take itself for a voter.

A fork whose catalog was checkpointed beyond the others' log could not compare, and went on serving. 36 restarts were enough. So the catalog now keeps the version of its last retirement.
A voter is removed from the log before it is retired. So a whole copy that has reached that version, and still names a retired voter, is of another history.

**Test.** `test_its_fork_stops_too_if_the_cluster_grew_by_taking_the_retired_brokers_back`.

**Cost.** One more field in the catalog, in cluster version 4.

## The fork takes them back itself

**How it showed.** On real brokers, in two ways, each after a false vouch and with the bucket down. `weir drain --undo` was run on the fork for both retired brokers, as an operator would who finds them retired again.
Or one was taken back and retired anew, at a version beyond the others', and the fork then took a checkpoint. Either way it went on serving beside the cluster.

**Cause.** A fork knows the cluster by the brokers that it has retired, and by when it did. It could change both.

**Fix.** A sole voter that has asked the archive about its disk changes neither until that has answered for it (`would_hide_a_fork`). Newcomers already waited for the same answer.

**Test.** `test_nor_can_its_fork_take_them_back_itself_and_so_forget_that_they_were_retired`. Both ways begin with the command that it sees refused.

**Cost.** After a vouch, a sole broker refuses `weir drain --undo` of a retired broker, and puts off a retirement, until it can read the bucket. It could not have grown before that anyway.

The test also showed a price of the commit hint. If the survivor loses power within about a second of the last retirement, its disk does not show that as committed, and it asks for `weir vouch` as it did before.
