# Answers that differed from Kafka's

Tools stopped at answers that were not Kafka's. So the same requests were sent to one broker of Kafka 4.4 and to Weir, chosen around each reported difference.
Of 111, 76 got different answers before, and 24 do now. Eight of those differ only in epochs, ids, order or like details.
`tests/clients/test_answers.py` keeps the findings, and passes against both.

**Text that is not UTF-8.** Kafka puts U+FFFD for such bytes, and so does Weir now. A refusal would keep two such group ids apart, but would stop programs that work on Kafka.
The protocol library fails on them, and reads strings and blobs through one method. To decode again for each bad string would be quadratic in a commit of a thousand
partitions. So a request without blobs is decoded once more with every field repaired, and one with blobs at most eight times more.

**The end of an epoch.** After a disaster, an epoch must end where its hole begins. The epoch of the first record after the hole would not do as the boundary: it may have to come from
the bucket, and an epoch with no records would count as lost. Moves shift a partition's epochs, so the boundary cannot be worked out later either. Each hole now stores it.

**Lag over a hole.** OffsetFetch could move a group's offset past the hole, which would mend every tool's sum. But it would hide the loss from the consumer. So the `weir` command asks for the
holes in a tagged field of ListOffsets, and Kafka's own tools still count them.

**`compression.type`** was refused because a consumer can see a batch's codec. Applications set it and stop at a refusal, and all they want is smaller storage, so it is now accepted.

**What still differs.**

- `min.insync.replicas=3`, unclean elections, `max.message.bytes` above 8 MiB and `retention.bytes` below -1 are refused, with the reason.
- A Produce or a Fetch with a topic name of over 255 bytes closes the connection. Metadata has told the client by then that the name is invalid.
- Groups, loggers and clients' metrics have no settings to describe.
- A fetch session ends with its connection, and clients open another.
- DescribeProducers is not served. Its use is to find hanging transactions.
