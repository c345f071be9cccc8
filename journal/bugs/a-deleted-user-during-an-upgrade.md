# A deleted user could change topics until an upgrade was finished

**How it showed.** `scripts/chaos --machines --secure --harsh --upgrade-from` a build of 6cdd8af5 broke "access is only as granted" three times. Each time a user whose deletion had been acknowledged created a topic,
on a connection that it already had to a broker of the new build. Once that broker got the request 3 ms after the deletion's answer, and the catalog's leader was of the old build.
Twice it was cut off, and passed the request on when it was back, to a leader of the new build. After `weir upgrade finish` it never happened.

**Cause.** The cure for [old rules at a broker](old-access-rules-at-a-start.md) has the catalog judge each command again, and only from cluster version 4 does a command name who asked for it.
Until then a broker that has not heard of the deletion was obeyed, as it is in the old build.

**Fix.** Before version 4, a broker first proposes a command that changes nothing, and that every build knows. Once it has applied that, it has every revocation that was acknowledged before the request came.
It then authorizes the change again (`kafka/access_barrier.rs`). That goes for topics, partitions, settings, records, users, ACLs, topics that Metadata creates, and deletions of groups and their offsets.
It needs nothing of the catalog's leader, which may be of the old build. A broker that has not caught up within a second refuses retriably: a change that it made later could undo another, and version 3 cannot tell.

**Tests.** `test_nor_does_it_before_an_upgrade_is_finished`, `a_revocation_that_the_broker_had_missed_stops_every_kind_of_change` and `a_broker_that_cannot_catch_up_refuses_the_change_and_never_makes_it_later`.

**Cost.** Until the upgrade is finished, each such change by anybody but `admin` takes a second entry in the catalog's log.
It gets 41 (7 for records, 15 for groups) if the catalog has no leader for a second, where it used to wait, or for a group to succeed. Nothing changes at version 4, or where nobody logs in.

**What version 3 still allows.** A broker of the old build checks nothing, so that chaos run can still break the claim. With the fix it did so twice in one run, both times at a broker that had been rolled back to 6cdd8af5.

## Produces and reads at a broker that lags

**How it showed.** A shard's leader was cut off from the catalog's, and a user was deleted. Its open connection went on writing, since only from version 4 do heartbeats tell of newer rules.

**Fix.** They do tell of a newer catalog. Before version 4, an entry that a peer has, and that this broker has lacked for 400 ms, counts as a revocation of everybody. A cluster that never had a user or an ACL is spared.

**Test.** `test_nor_does_it_write_before_an_upgrade_is_finished`.

**Cost.** Availability, until the upgrade is finished. Such a broker holds back everybody but `admin`, and hangs up after 2 s, though it has most likely missed only a seal. It hands its leads to a replica that knows more.
If there is none and the catalog has no majority, those shards wait for it, as after [a missed denial to everybody](revoking-in-bulk-at-a-lagging-broker.md). So they do if its leader is cut off from all their replicas.
That breaks P8 for users who were never revoked, and is a known issue: `test_nor_does_the_deletion_of_another_user_before_an_upgrade_is_finished` is expected to fail.
It is the lesser harm. A heartbeat of version 3 is the same after a seal as after a revocation, so the broker must stop everybody or let a deleted user write.
Of six brokers, the catalog's leader and one more voter were killed five times amid a stream of changes, and no other broker was left lagging.
Brokers that restarted during such an outage were, but in four tries each shard that had a majority took a user's records, since one of its replicas had the newest catalog.
A deleted user is still served for those 400 ms, and until a heartbeat comes. Without them, clients would be held whenever a heartbeat outran an entry.

## A deletion between the barrier and the change

**How it showed.** A user who may alter the cluster set its own password in a loop, and was back after 3 of 9 deletions, with every broker on the new build.

**Cause.** The change was authorized before it was in the log, and an entry of version 3 cannot name who asked for it.

**Fix.** Its origin checks the user again before each copy that it sends, and the copy says up to which entry that was. The leader drops it if it has taken a revocation of that user since (`catalog_copy/guard.rs`).
The upper 16 bits of a proposal's number are a hash of the user. No field is new, and every build only ever compares that number. Without the hash, each revocation of a fleet would hold up all the others for 250 ms.

**Tests.** `test_a_user_that_keeps_setting_its_password_stays_deleted_before_an_upgrade_is_finished`, `test_so_it_does_among_several_brokers` and `a_guarded_copy_says_how_far_its_user_was_checked_and_a_later_revocation_drops_it`.

**Cost.** Before version 4, a change by anybody but `admin` is sent again after 250 ms for each revocation of its user, or of `User:*`, that overtakes it and [may bear on it](revocations-that-held-each-other-up.md). One that has lost its right on the way gets 41.

**What stays, and why no fix exists.** A leader of the old build takes whatever it is sent: `test_so_it_does_while_the_old_build_leads_the_catalog` is expected to fail.
New brokers could refuse such changes while it leads, but the user could ask that broker itself, which runs none of this code.
