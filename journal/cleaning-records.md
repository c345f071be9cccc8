# Choosing and rewriting the records that compaction keeps

`cleaner/lib.rs` says what was built. The options here were reasoned about. Only the chosen ones were built.

## The key map

| option | verdict |
|---|---|
| MD5 of each key, as in Kafka | A user can craft two keys that collide, and one then loses its value. |
| The keys themselves | No collision, but keys of 1 KB would take forty times the rounds. |
| Several passes, each for a slice of the hashes, and one rewrite | It writes least, but needs a bit for every record, and an interruption loses all of it. |
| **128 bits of SipHash under a new secret, and a round that ends when the map is full** | 30 bytes for a key of any length. Each round is progress. |

The map is many small tables, since one large table would need half as much memory again while it doubled.

## Transactions

The survey first went by the markers alone. [That was wrong after a restore](bugs/a-later-abort-took-a-commit-back.md), so it now reads the index's lists of aborts, as a fetch does.
The first sketch let a committed key beyond an open transaction supersede an older one. A reader at `read_committed` stops at that transaction, and would have had no value. So keys wait in order.

Kafka keeps each marker until its records are gone. Here the kept records lose their transactional flag, and all markers but a last one go at once.

## Batches

A batch that loses nothing stays as it was sent. The survivors of others [stay together](bugs/compaction-that-made-a-table-larger.md), and are joined into batches of up to 64 KiB, since a table's are often one to a batch, each with a header of 61 bytes and a compressor of its own.
Only batches within ten seconds of each other are joined, because retention takes a batch as a whole.

Fuzzing found two fields that a batch's checksum does not vouch for, or that no check bounded: the format byte, and a negative last offset. Both now count as damage.

## The last offset

At first a prefix whose last offsets were gone ended with an empty batch. Wrong guess: every client bears that, since Kafka has such batches too.
kafka-go 0.4.51 went back to offset 1 if a response had nothing else, and the test read 4,032 records too many. So a fetch passed over those offsets like a hole, and got the empty batch only when its wait was over.

That was wrong too. An outside tester found that librdkafka's position ignores an empty batch, so Quix Streams hung at its first restart. goka and Faust hung once a last tombstone had expired.
Kafka never compacts its active segment, so its last batch always stays. kafka-python 2.0 also crashes at an empty batch.

| option | verdict |
|---|---|
| Stretch the last real batch to the end. | It suits kafka-go, but sarama and KafkaJS then advance by one offset for each fetch. |
| End with a made-up marker, as a hole does. | kafka-go and kafka-python 2.0 may show it as a record, in a topic that never had a transaction. |
| Keep only the partition's last record. | A prefix with later records would still end with nothing, and need all the special cases. |
| **Keep the last record or marker of every prefix.** | An idle partition never erases its last tombstone's key. But there is no empty batch, no field for where it begins, no case in locating a fetch, and no delay for kafka-go. |

A tombstone begins to age only once it is no longer the last. So no rule has to keep an expired one, and no idle partition is due for ever.
If a prefix ends with an aborted batch, a commit marker of no producer takes its last offset. An abort marker would end that transaction early for a client, which would then show the rest of it.

## Opting in

| option | verdict |
|---|---|
| A new setting of Weir's own | MirrorMaker would copy it to a Kafka, which refuses it. |
| Setting `cleanup.policy` again | Terraform and MirrorMaker do that unasked. |
| **Setting `max.compaction.lag.ms`** | It used to be refused on such a topic, so nothing sends it by habit. Every tool can. |
