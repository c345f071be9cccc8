# A rewind in one step

**The problem.** A replay took a deletion of offsets and then a commit. Between the two the group had no offsets, so a consumer that started then could skip to the end.
And a member that sought back was told that its commits succeeded, restarted, and skipped the rest of its replay. Only a metric for the whole broker showed that.

**Keeping a rewind from acting twice.**

| option | verdict |
|---|---|
| The command deletes, and then commits. | It keeps the gap. |
| A flag on the commit allows lower offsets. | A late or repeated request undoes whatever the group has read since. |
| The rewind names the offsets that it replaces. | This was built first. But a replay of a quiet topic ends at exactly those offsets, so a late copy rewinds the group again. |
| The rewind names the group's last change. | Chosen. Expiry already kept that number, and a rewind raises it. |

The command learns the number from a tagged field of the group's description. Only a cluster at version 7 gives it, so that is also the check of the version.
The first attempt had three more faults. A transaction that was open during the rewind raised the offsets again at its marker. `--topic` gave offsets to partitions that had none. And a coordinator at the older version could apply part of the request.

**Where `allow.rewind` lives.** The first plan was a field of the group, in its shard. But Kafka's tools send a group's configs to any broker, and Weir forwards nothing to a coordinator.
The setting must also precede the group and outlast it, since Connect resets a connector by deleting its group. So it is in the catalog, where splits, restores and revivals need nothing new.
A ledger must follow from its own log, so the coordinator writes the rule into each commit. That costs three bytes a commit.

**A default for the cluster.** Applications that move from Kafka make up group ids, so a setting for each name is not enough. A key in the broker's file was the least code, but brokers could then disagree, and a group's rule would change with its coordinator.
So the default is in the catalog too, under the empty name. A group's setting has three states, since `--no-allow-rewind` would otherwise do nothing in such a cluster.
At first one user could take all 10,000 settings. Each now counts against the share of the user who made it. That user is in the command and not in its envelope, which a revival drops.

**Rules that assumed that offsets only rise.**

| rule | what went wrong | now |
|---|---|---|
| A lower offset dooms its transaction. | It did so before the coordinator saw it. Only a test through the whole node showed that. | The shard's leader asks the catalog first. |
| At a marker the higher offset wins. | That would undo a reset that came after the pending offset. | A plain commit drops what is pending in its partitions. |
| Pending offsets reserve room. | The first way of dropping them left the reservation, which a restart works out afresh. Replicas would have differed. | The part goes out and in again. |
| The coordinator stores a partition's start where a group has no offset. | With the group's own rule, the start would replace a commit in flight. Storing the group's present offset instead has the same race. | Such an entry never lowers anything. |
| A commit after rewinds were forbidden must outlast a pending rewind. | The first version took any strict entry for such a commit, and so would have taken those starts for one. | Only a client's commit counts. |
| Two transactions may end in either order. | With "the marker always wins", one that ends late takes an ordinary group back behind a later one. | Only a transaction whose offset came below the group's can lower it. Otherwise the higher wins, where Kafka takes the later. |
| A disaster takes a group back to where it was before a torn transaction. | A transaction that seeks from 50 to 10 and commits 15 leaves the group at 15, without the output of 10 to 15. Nothing says where it began. | Its fallback is the partition's start. That repeats much, but skips nothing, and the operator can advance the group. |

**What it meets.**

- *A seal and a restore.* A rewind, or an outsider's lower commit, is answered once it is sealed, as a deletion is. A member's is not, since that would hold up its consumer for seconds.
  The independent tester of rewinds repeated such a commit, as a client does after a timeout. The repeat lowered nothing and was confirmed at once, and a restore then lost it.
  The leader now remembers the group until that seal. To hold every commit that changes nothing would instead make an idle consumer that uses `assign` force a seal every 5 s.
- *A revival* repeats the settings that only its survivor has.
- *Undeletion* still keeps the higher offset, since an operator asks for that by name.
- *An upgrade.* At version 6 every entry has the old rule and the old bytes, and the settings are refused.
- *A move* does not touch groups.

**Tests.** The simulator's `--wild rewind` repeats each rewind until it is answered, takes the group back to where it was, and sends the rewind once more.
With `transactions` too, one copier seeks back at random, and no input before its final offset may lack its output. `scripts/chaos --rewinds` does the former with real brokers.

The cures for reserved room, for starts, for late transactions and for torn ones were taken out in turn, and each time a unit test failed.
The simulator is weak on the last. With no fallback at all for that copier, 3 of 48 seeds fail. With only the rule of the partition's start taken out, none of 133 does, so that rule rests on its unit test.

Two tests were wrong at first. The copier shared the other copiers' mishaps, and sought back 6 times in four stories, where it now does so 163 times.
And the test of restores killed the brokers one by one. It passed without the wait for the seal, and fails without it now that it freezes them all at once.
