# A recreation came back below its namesake's new offsets

The independent tester of transactions found this with seed 88104016 of `--reshaping --wild transactions,partitions,undelete`. Transactions play no part in it.

1. A topic is deleted and created again, and the archive has neither change. The new topic begins at offset 9.
2. The catalog is lost with both shards, and is revived from a copy that still has the old topic.
3. One shard is revived from the bucket. The old topic gets a hole there, and takes records up to 2³² + 45.
4. The other shard is revived from a survivor, whose log gives both changes back. The new topic took the name, and went on at 2³² + 9.

A name is freed only once every shard has logged the deletion. So the old topic can take records again only on a shard that has been revived, and only until some other shard gives the deletion back.

**Fix.** From cluster version 7, the topic comes back as `NAME.recovered-ID` if the revived catalog has taken the name from another topic, and one of these holds:

- The log of one of that topic's shards began after the lost assignment, and before the deletion came back. If the topic is purged, any shard counts. A shard beyond its first revival counts even if it began after the deletion, since its earlier beginnings are not kept.
- That topic was created after the revival. This case needs no shard's revival, and was found by reading.

Nothing new is stored. A shard that gives the deletion back before its own revival leaves the name as it was, which is the ordinary disaster.
The catalog cannot know whether a client did write meanwhile, so it may rename a topic needlessly. The name's producers then fail, which we prefer to a consumer that skips in silence.

| option | verdict |
|---|---|
| Give the new topic one more hole | A shard that returns on its own disks has no place for one in its log. |
| A revived shard takes no records until every other has given its topics back | A dead shard would then stop a revived one. |
| Rename if the new topic begins below its name's floor | A deletion during a revival raises the floor by 2³² at least, so every recreation would be renamed. |
| Rename if the old topic has had a hole since | A purge takes the holes away, and a partition that was added on the revived shard has none. |
| Rename whenever the name's last holder has a higher id | Two topics that had swapped names by undeletion did not get them back, as a test of the archive showed. |
| Rename only when the topic is created | A deletion or undeletion that is given back restores the logged name. So the outline itself is renamed. |

**Tests.** `a_topic_that_a_shard_gives_back_late_begins_above_its_namesakes_new_offsets`, `a_recreated_topic_keeps_its_name_if_the_old_one_cannot_have_taken_a_record`, and four more beside them.
The simulator's oracle no longer holds a renamed topic above the offsets of the name that it has lost.

**What is left.** By reading, the rule misses an older topic that is undeleted under the name, written and deleted again, all before the late shard returns and on shards that were not revived.
Renaming whenever a client has deleted the name's holder since the revival would only narrow that, since a purge hides who deleted it. Refusing such undeletions until every shard is back should end it. Neither has been tried.
The rename has been shown in unit tests only, since the seed's draws have shifted.
