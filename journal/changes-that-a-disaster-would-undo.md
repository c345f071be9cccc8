# Changes that a disaster would undo

**The problem.** Two tests showed a confirmed change undone in silence.
A catalog's revival dropped a longer retention that its survivor had stored but not seen committed, so the shorter one could delete records.
And over a bucket that took 2 s for each request, the wait for the archive ran out and answered "success", so a restore brought deleted groups back.

## After the catalog's revival

| option | verdict |
|---|---|
| Confirm a change only once a majority has written down its commit | That costs every change a round of writes, and fails when the survivor is the third voter. |
| Take all the survivor's entries as committed | A seal or a hand-over that was never committed would contradict the shards. |
| Write them to the archive before the claim | If the old log then finds a leader, it and the archive have different commands at the same versions. |
| **Repeat the changes of settings, users, ACLs and quotas after the claim** | Chosen. The shards give back the rest, as before. |

The survivor applies its uncertain entries to a spare copy, to learn their versions. They are repeated only if all that the archive has beyond the survivor is among them, so they undo no later change.
An entry that was never committed can take effect, but its client was never told that it had failed.

No survivor need have the change at all. So a revived catalog also expires and purges nothing until `weir resume`. Only those two are held, since the other chores remove nothing that a lost change could have kept.

## A wait that runs out

It now answers REQUEST_TIMED_OUT, unless no broker reaches the bucket. Changes must work without the bucket, and the status then says that it is down.

- The wait was half of the request's timeout. With sarama's default of 3 s, every deletion over a slow bucket would now fail. So it is the whole timeout, and at least 9 s.
- An answer that waits on its connection is already encoded. It is queued with its alternative, which takes its place. To hang up instead would fail the requests behind it.
- Weir's own commands repeated a request that timed out, found it done, and reported success. They now stop and say what the broker said.
- A wait of 9 s could run out just before the brokers called an outage one, which takes 10 s. A deletion in an outage's first second then failed, and one a second later succeeded. A wait that runs out now also counts the bucket as down if it has answered none of this broker's looks for 8.5 s. A longer wait would outlast franz-go, and a shorter reach would flap over a slow bucket.

**The cost.** At 2 s for each request, groups that are deleted during a seal need a second one, and report a timeout although they are deleted.

## What it meets

| feature | what happens |
|---|---|
| an interrupted revival | The old log is intact until the new one begins, so the next try reads the same entries. |
| undeletion | A change of settings is repeated only for the very topic that it was made to. |
| a damaged log | Entries are read up to the damage. A survivor that has borrowed the archive's catalog repeats none. |
| the upgrade | The hold and the repeats need version 7. The timeout changes nothing stored, and does not wait for it. |

## What the independent tester of disasters found

The archive's requests got no answer, each change was asked for twice, and then the cluster was restored.

| the repeat of | what it was told | what was done |
|---|---|---|
| a lower commit | Success. librdkafka and kafka-python repeat by themselves, so one call of `commit` succeeded, and the restore undid it. | The coordinator now makes the group's later commits from outside wait too, until that seal is in the bucket. |
| a deletion of ACLs that names no user | Success, since it found no user to delete for. This was found by reading. | It waits for the archive in any case. |
| a trim, a change of settings | A timeout again. | Nothing. |
| a deletion of a topic or a group | That there is none. | At first we only documented it, since any listing says so too. But programs take it for success, so it now waits like the first attempt. |

"Not found" waits whether or not that name was ever deleted, since a shard may have no room to remember a deleted group. So to delete a group that never existed can cost a seal, and times out over a stalled archive.

Over that archive, `weir acl delete` said that the broker does not answer, because it listens for 10 s and the broker waited for 25 s. Requests that name a version of the catalog, as only Weir's commands do, now wait for 9 s.
`weir topic trim` said that the cluster cannot answer, because DeleteRecords has no field for a message. The message now travels in a tagged field.

The command that resumes transactions also ended the hold on expiry. So an operator who followed only the status's first line let a shorter retention delete records. Each hold now needs its own command.
