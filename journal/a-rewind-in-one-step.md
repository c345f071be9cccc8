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

The command learns the number from a tagged field of the group's description. Only a cluster at version 5 gives it, so that is also the check of the version.
The first attempt had three more faults. A transaction that was open during the rewind raised the offsets again at its marker. `--topic` gave offsets to partitions that had none. And a coordinator at version 4 could apply part of the request.

**Where `allow.rewind` lives.** The first plan was a field of the group, in its shard. But Kafka's tools send a group's configs to any broker, and Weir forwards nothing to a coordinator.
The setting must also precede the group and outlast it, since Connect resets a connector by deleting its group. So it is in the catalog, where splits, restores and revivals need nothing new.
A ledger must follow from its own log, so the coordinator writes the rule into each commit. That costs three bytes a commit.

**Four rules assumed that offsets only rise.**

- A lower offset doomed its transaction before it reached the coordinator. Only a test through the whole node showed that.
- At a transaction's marker the higher offset won, which would undo a reset that came after the pending offset. In a group that allows rewinds, a plain commit now drops what is pending in its partitions.
- A restore fell back to the offset before the *oldest* unsealed transaction. After a rewind that can be above the group's offset, so the group would skip input whose new output was lost. It now falls back to the *lowest*.
- A member that commits for a topic that was created again is given offset 0, which did no harm as long as the higher offset won. It is now given the stored offset, if there is one.

Undeleting a group still keeps the higher offset, since an operator asks for that by name.

**Tests.** The simulator's `--wild rewind` repeats each rewind until it is answered, takes the group back to where it was, and sends the rewind once more.
