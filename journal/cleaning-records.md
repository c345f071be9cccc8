# Choosing and rewriting the records that compaction keeps

[The design page](../crates/storage/archive/README.md#compaction) says what was built, and [the user's page](runs-of-compaction-and-transactions.md#compaction) has the figures. The options here were reasoned about. Only the chosen ones were built.

## The key map

| option | verdict |
|---|---|
| MD5 of each key, as in Kafka | A user can craft two keys that collide, and one then loses its value. |
| The keys themselves | No collision, but keys of 1 KB would take forty times the rounds. |
| Several passes, each for a slice of the hashes, and one rewrite | It writes least, but needs a bit for every record, and an interruption loses all of it. |
| **128 bits of SipHash under a new secret, and a round that ends when the map is full** | 30 bytes for a key of any length. Each round is progress. |

The map is many small tables, since one large table would need half as much memory again while it doubled.

## Transactions

The survey reads the markers itself, so a job needs neither a shard's stable offset nor the index's lists of aborts.
The first sketch let a committed key beyond an open transaction supersede an older one. A reader at `read_committed` stops at that transaction, and would have had no value. So keys wait in order.

Kafka keeps each marker until its records are gone. Here the kept records lose their transactional flag, and all markers go at once.

## Batches

A batch that loses nothing stays as it was sent. The survivors of others are joined into batches of up to 64 KiB, since a table's are often one to a batch, each with a header of 61 bytes and a compressor of its own.
Only batches within ten seconds of each other are joined, because retention takes a batch as a whole.

Fuzzing found two fields that a batch's checksum does not vouch for, or that no check bounded: the format byte, and a negative last offset. Both now count as damage.

## The empty batch

A prefix whose last offsets are gone ends with an empty batch. Wrong guess: every client bears that, since Kafka has such batches too.
kafka-go 0.4.51 goes back to offset 1 if a response has nothing else, and the test read 4,032 records too many. By its source, KafkaJS does not move on either.

| option | verdict |
|---|---|
| Keep the last tombstone or marker. | An idle partition would never erase that key. |
| Stretch the last real batch to the end. | It suits kafka-go, but sarama and KafkaJS then advance by one offset for each fetch. |
| **Pass over those offsets like a hole.** | The catalog knows where they begin, so that takes no GET. The empty batch is sent only at the partition's end, when the fetch's wait is over. kafka-go takes that for a timeout. |

Two cases are left. A `MaxWait` above the broker's longest wait of 30 s brings the rewind back. So can a prefix that is recorded in the middle of a fetch, once.

## Opting in

| option | verdict |
|---|---|
| A new setting of Weir's own | MirrorMaker would copy it to a Kafka, which refuses it. |
| Setting `cleanup.policy` again | Terraform and MirrorMaker do that unasked. |
| **Setting `max.compaction.lag.ms`** | It used to be refused on such a topic, so nothing sends it by habit. Every tool can. |
