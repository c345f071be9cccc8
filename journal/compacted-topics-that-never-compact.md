# Accepting compacted topics without compacting them

**Problem.** MirrorMaker 2, Kafka Connect and Kafka Streams did not start, so nobody could move in. They create their own topics with
`cleanup.policy=compact`, `segment.bytes` and the like. Our rule had been that nothing is accepted and ignored, and it refused 26 of 35 common settings.

The rule is now that nothing accepted may mislead. The options were reasoned about; the three tools then ran on their defaults.

| option for `compact` | verdict |
|---|---|
| Go on refusing it | Honest, and no tool runs. |
| Really compact | Offsets would no longer be dense, and objects would be rewritten. Both are what makes the bucket cheap and checkable. |
| Accept it and apply retention | Connect would lose its configuration after 90 days. |
| **Accept it, keep everything, and require keys** | Chosen. It is a Kafka whose cleaner has not run yet, which every client must already bear. |

That argument fails for one setting. `max.compaction.lag.ms` bounds the cleaner's lag, and people set it so that erasure has a deadline. So it is
refused in a compacted topic, and accepted in any other. `compression.type` stays refused too, since a consumer can see a batch's codec.

**A replication factor of 1** must read back, or Terraform plans to destroy the topic. It is kept among the topic's settings, under a name that is never
described. A field of its own would have been needed in the command, the checkpoint and a revival's outline, and the settings already go to all three.

**Every broker knows a new topic** before its creation is answered. It had been unknown to the others in 48 of 50 tries. Brokers already tell each other their
catalog's version five times a second. Waiting for that would cost 200 to 400 ms a topic, so a broker now also says so at once when the topics change.

**Sizes for DescribeLogDirs** come from the index's roots, which every broker has in memory. They lack what is not yet sealed. Only a partition's leader could
count that, and a follower would then give another size than its leader.
