# A recreation came back below its namesake's new offsets

This bug is open. The independent tester of transactions found it with seed 88104016 of `--reshaping --wild transactions,partitions,undelete`. Transactions play no part in it.

1. A topic is deleted and created again, and the archive has neither change. The new topic begins at offset 9.
2. The catalog is lost with both shards, and is revived from a copy that still has the old topic.
3. One shard is revived from the bucket. The old topic gets a hole there, and takes records up to 2³² + 45.
4. The other shard is revived from a survivor, whose log gives both changes back. The new topic takes the name, and goes on at 2³² + 9.

A name is freed only once every shard has logged the deletion. So the old topic can take records again only on a shard that has been revived, and only until some other shard gives the deletion back.

| option | verdict |
|---|---|
| Give the new topic one more hole | A shard that returns on its own disks has no place for one in its log. |
| A revived shard takes no records until every other has given its topics back | A dead shard would then stop a revived one. |
| Give the new topic back under another name, if its namesake has had a hole since | It is the likeliest cure. But it also renames the topic where no client has written meanwhile, and the name's producers then fail. It was not built. |

`a_topic_that_a_shard_gives_back_late_begins_above_its_namesakes_new_offsets` is expected to fail until then.
