# Erasing from shared objects, so that topics can share them

**Problem.** An object stayed for as long as any record in it did. So [a neighbour could keep expired records](bugs/erasure-beside-a-lengthened-neighbour.md) for ever, and compaction could erase nothing for sure.
To limit that, every topic that expires had objects of its own: [45 PUTs for each range](fewer-puts.md) of `peak`, and 513 with thousands of topics.

## How a reader finds the copy

The index is immutable and three levels deep, and names each extent by its object and position. Only the last option was built.

| option | why not |
|---|---|
| Rewrite the index above the object. | It takes three index objects and a command, and every fold, sweep and restore would race with those. |
| Overwrite the object, with zeros for what is dead. | It frees no space, and the bucket's client cannot overwrite (I6). |
| A copy for each extent, under a key that follows from its position. | It needs no listing, but takes up to 11,000 PUTs for one object. |
| One copy, with a map of what it kept. | It is a new format, and a further GET for each reader. If n neighbours go one at a time, each byte is copied n/2 times. |
| **Remnants: plain ranges of the object's bytes, with the range in the key.** | |

A remnant is at most half of its source, unless it is one extent. That bounds the copies of a byte by the logarithm of its object's size over its extent's.
With 64 equal neighbours that went one at a time, 4.06 bytes were copied for each byte stored if they went in order, and 3.58 in a scattered order. The bound there is 6, and one whole copy each time would come to 31.5.

The price is a failed GET and a listing at a broker's first read of such an object. A pattern that releases every other extent also costs a PUT for each extent that is left.

## When the source may go

**Our first design would have lost data.** It deleted the source as soon as the remnants had been read back. A copy of the bucket that had listed the source before, and came to it afterwards, would have had neither.
So the source has to outlive its remnants' birth by `backup.window`.

Copying when deletion comes by would then have kept expired records for two windows. So a task of its own copies soon after the release, and deletion finds the source superfluous a window later.
The time could have been in a remnant's key, but that is chosen before the PUT, and a paused worker's PUT can land hours later. It is in a separate note, which is written after the reading back.
Deletion then needs only a listing, and so a large erasure does not hold up other deletions.

Two workers could each delete the other's copy. They cannot, because a key goes only in favour of shorter ones. No model was written for this. The simulator has an oracle for it, and a seeded test races three leaders.

That oracle found that deletion took one step for each step of the search for orphans, since they share a lock. With a deep index, thousands of objects were late. The search now gives the lock up after a quarter of `tuning.chore_interval`.
It also found that a shard was not swept while another had a backlog, if it had finished its own or was added meanwhile. A round now ends after twenty of those intervals.

## Not copying for ordinary expiry

Retention trims a partition every thousandth of its retention, which is two hours at 90 days, and each partition kept its own time. Neighbours would have been released hours apart, and nearly every object copied just before it expired.
All partitions with one retention are now trimmed at the same times. Each trim still stops in the middle of some range, so an object is spared if the rest of it expires within twice `seal.interval`.
Its first records then wait for one more trim, but they had expired only just before this one.

## What sharing gains

Topics under 4 MiB in a range share objects of up to 8 MiB. These are single runs of 12 s with 4 GB logs, on 28 cores of a crowded machine. The counts can be trusted, and the cores only roughly.

| | PUTs | MB a PUT |
|---|---|---|
| full `peak` at b988c235 | 3,398 | 1.2 |
| full `peak` now, straight after that | 806, or 0.24 times | 4.9 |
| the same beside 2,460 quiet topics of 39 partitions | 737 | 5.3 |

A larger object would save more PUTs, but purging one of its topics copies all the rest. That is already the worst cost of this design. With a 4 GB log, purging one of `peak`'s 40 topics would copy about a tenth of the bucket.
By arithmetic that takes nearly a month at 90 days of history, since only the catalog's leader copies. With the default log most of those topics are large enough to lie apart. Spreading the copies over the brokers is the next step.

## What quiet topics still cost

The aim was that they add at most a tenth to `peak`'s processor time. **That is missed if consumers wait at their ends.** Each of the 96,000 partitions gets a record every 20 s. These runs were at half of `peak`.

| the quiet topics are | leads | cores alone | cores beside them | ack p99 alone, ms | ack p99 beside them, ms |
|---|---|---|---|---|---|
| only written | kept spread | 13.6 | 14.8 | 21 | 46 |
| only written | as by default | 10.7 | 14.7 | 19 | 33 |
| also read by 40 consumers | as by default | 10.7 | 17.2 | 19 | 194 |

- **The leads spread.** Beside the quiet topics, `peak`'s first two seconds were slow, and the hosts gave up their shards for the rest of the run. That is about three cores. We did not find why those seconds were slow.
- **A fetch costs as much as it has partitions,** however few have news. Its shard looks at each about three times and enters each among its watchers, and every seal makes its session locate them all again.
  By the profile that is about three cores for 4,400 fetches a second. A pace that hid it would delay those records by a quarter of a second. It needs [subscriptions that stand at the shard](pacing-fetches-by-their-number.md).

## A test whose premise broke

The test of a backlog under a throttle allowed 1.3 times the requests that the bucket had counted. That left out the GETs that find nothing, such as each broker's look for a roll call.
With a tenth of the PUTs, those were a third of all, so the allowance of 2.75 a second was below the need and the test failed. The bucket now counts all that its throttle does.
At 1.3 times that, which was 4.4 to 6.4 a second, the backlog halved in 8 to 19 s in five runs. The test also runs with 41 objects in a range, as it used to.

## Still open

A log start inside an extent leaves that extent whole, since the index holds its checksum.
