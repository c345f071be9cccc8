# A name never reuses an offset

## The problem

Consumers know a topic by its name, and keep their positions when it is deleted and created again. The new topic began at 0, so an old position skipped its first records, and a commit made that permanent.
[The first cure](recreated-topics.md) refused such commits from members. Each later bug was a commit that did not look like a member's, and each got a guard: for lapsed members, for empty groups, for kafka-python and for aiokafka.
Four cases still had failing tests. A consumer that uses `assign` sends the same bytes as a tool, so no guard could cure the last. Two guards also refused valid commits.

## Options

| option | outcome |
|---|---|
| More guards | It cannot cure `assign`. |
| Begin 2³² above the old sealed end | It needs no word from the shards. But every recreated topic has huge offsets, and an era has room for only 65,536 recreations of a name. It stays as the fallback. |
| Wait until the old topic is sealed | It takes three round trips to the bucket, and a seal does not say whether the deletion preceded it. Not built. |
| **Each shard tells the catalog where the deleted topic ends** | It is one small command for each shard, inside the wait that a name already had. |
| A table of floors by hash | It has a fixed size, but a new name could begin above 0. Not built. |
| A floor for each partition | It takes memory for each partition of 150,000 names. One floor for the name also covers partitions that are added later. |

The first entry rejected this rule without building it, because everyone expects a new topic to begin at 0. Tools ask for the earliest offset, since retention moves it anyway.
Test suites do assert 0, so `topics.reuse_offsets` gives them Kafka's behaviour.

At first we kept the fence of a member that names itself. It stores the new topic's start for the whole group, and it covers forgotten names. [It is narrower now](#members-that-run-through-a-recreation).

## What it meets

| feature | what happens |
|---|---|
| a purge | It waits for the ends, or a user could use up an era by deleting and purging. One that makes room for other deletions takes the fallback. |
| a move | A deletion cancels it, or the target has the partition and reports its end. A move in doubt takes the fallback. |
| a shard's revival | The catalog takes the higher of the shard's word and the hole's end. |
| a restore, or the catalog's revival | Every floor rises by 2³², which is as far as a lost namesake can have gone. A deleted topic's holes reach its name's floor. |
| a slow or dead bucket | A restore that has lost the deletion brings the old topic back with a hole of 2³² in each partition. That covers a namesake which began below 2³⁰, unless it had 3 × 2³⁰ unsealed records in one partition. A higher one waits until the deletion is archived. |
| undeletion | It needs a name that no other topic has had since, or the operator's word. |
| a transaction | A marker that is written after the deletion can lie above the floor. No client has seen it. |
| an upgrade | Topics that are deleted by then get the fallback. Purged names are not known. |

A restore that has lost the first creation of a name knows nothing of that name, so its next topic begins at 0. To cure that, every new name would have to begin above 0 after a restore, or every creation wait for the bucket.

## What we got wrong

We meant to allow an undeletion after a namesake that never had a record. But an empty namesake still moves its consumers to its start, which is the old topic's end. Back in the old topic, they would commit past its backlog.

We expected the floor alone to keep running members from skipping. Paused across a recreation and left on their defaults, seven of eight clients read all 400 new records. KafkaJS did not.
The cause was inferred: a member that joins again before it commits finds no offset, and goes to the end. So a classic group that still holds the name now gets the new topic's start at its next request.
All eight then read everything, in one run each. That probe is not kept, because a member whose session runs out in the pause may rightly begin at the end.

The floor needs a hole of its own. It could not go into the hole that a restore leaves before an added partition. A revived catalog works leader epochs out from that hole's size.

At first every recreation waited for the archive. An older test creates a topic again while the bucket is down, which users could do before, so now only a high floor waits.

We took aiokafka's quirk for a guard against old positions alone, and dropped it at version 7. The independent tester of recreated topics then gave a namesake fewer partitions, and 5 of 12 members stopped reading, against none at version 6.
A member that is put out commits as an outsider before it joins again, and repeats that for ever if a partition is unknown. So it is still told of a rebalance, and its commit is refused as a whole.

That tester also measured what the fence costs. A running member reads the new topic until its next commit is refused, and then reads it again from the start. Most of 15 stock consumers repeated records so, and none of the classic ones skipped any.

## Members that run through a recreation

Two faults were left. The fence made members repeat records. And a KIP-848 member at `latest` that had given up the old topic never committed beyond its fence, so its group got no start, and it skipped records.

We ran Apache Kafka 4.4 as a control. The topic was absent for 15 s, and the member was paused while 400 records were written to the new one. Java and librdkafka each read none of them. So that is what `latest` means there, but Weir can do better.

| option | outcome |
|---|---|
| State it as a limit | The member subscribed before any of those records existed, so nobody expects it to skip them. |
| Give every group the start of a recreated topic | A consumer that begins at `latest` a month later would read the month. |
| Go by the offsets that were set aside with the old topic | A purge removes them, and a member may never have committed. |
| Store when each member subscribed | It is exact through a change of coordinator, but it changes what is stored. Not built. |
| **Look at the subscriptions before any request that could change them** | Chosen. A new coordinator goes by the fences, which err only toward reading more. |

A member's commit is now refused only if the topic did not begin at its name's present floor. We had meant to ask for a floor above 0. That is wrong twice: an empty topic leaves a floor of 0, and a disaster may have lost a later namesake.
A transaction's commit is still refused. A consumer group may have given the partition to another member, and both would copy it. The abort hides the repeats.
A member's old position is raised to the first offset, or it would be a step back from the start that its group was just given.

| change | before | after |
|---|---|---|
| the narrower fence | 10 of 10 kinds of member repeated records. | None does. |
| starts for subscribers | Java and librdkafka skipped records under KIP-848, by name or by pattern. | Neither does. |

Each figure is one run of each client. In the control's scenario, nine of ten kinds of member now read all 400 records once. KafkaJS read none. We infer that it leaves its group when its topic is missing, and then is a new consumer.
On three brokers KafkaJS also repeated a record in one of two runs. Its log in the other run shows it joining several times at once, which fails its commits. Its test therefore has one broker.
An independent tester saw repeats in three of six such runs, and no skip. In just those three a commit got ILLEGAL_GENERATION. Each fetcher that is told "unknown topic" joins by itself (`recoverFromFetch`), while another commits at the generation before.
No broker may take that commit. A second test now has three brokers, and demands that nothing is skipped.

## Offsets that were kept for a deleted topic

They had only the room that live groups left. If their owner filled its share meanwhile, the topic came back without them, and its groups were told "no offset".
To put them back whatever the share cures only part of that, since growth could also push them out. So they now count against their owner until the topic is purged.

A place that is kept through a deletion is stored as the log start, and read as the present one. A commit was compared with the stored number, so after a trim an offset could move backward.
The coordinator now logs the present start just before such a commit.

Such a place can also make a consumer at `latest` read a partition's history. The broker knows neither a member's position nor its `auto.offset.reset`. Any later place would skip records for a member at `earliest` that has yet to commit, so that stays, and is documented.
