# Taking turns behind a narrow bucket

**Problem.** When the bucket took half of the load, a partition went 35 to 41 s without an acknowledgement. The target is 3 s. [An earlier trial](sealing-a-whole-company.md#a-bucket-that-takes-half-of-the-load) reached 18 to 26 s.

We logged each shard's fullness, rate, queue and uploads every second, and then each PUT. There were four causes, and each hid the next.

| cause | what showed it | change |
|---|---|---|
| Each producer has five batches of a partition waiting. The queue refuses what is 3 s old, and then all behind it, so a retry must be lucky. | Thousands of refusals, with the log not full | A long queue takes one large batch of each, and refuses the next at once. |
| A narrow bucket serves each PUT alike, and a shard had as much in flight as had lately landed. So whoever had more kept more. | One shard sealed 0.25 MB/s and another 3.4. The slow one's records then filled the producers' buffers. | After two uploads of over 4 s, a shard has one in flight. |
| Leads spread when sealing is behind. A new leader knew no rate of sealing, so it gave away the log's last room within seconds. | A log went from 59% to 88% in 8 s after a transfer, and stayed there for 12 s. | Followers measure the rate too. |
| The local bucket let PUTs race for its bandwidth. | Equal PUTs took from 1.5 to 13.5 s. | They take turns, as on a link. This is a change of the benchmark. |

**A wrong guess** came first: that light connections starve those with a backlog. They can, since they go first and at four times the rate, so we held each class to half ("the halves" below).
That gained nothing here, because this workload's one user was mostly heavy. It was also unsafe, and [was taken out](#what-a-review-found).

## What each gains

These are single runs of `scripts/sealing narrow:3200` on 32 cores, at load averages of 50 to 270. Every record was checked.

| | longest gap, s |
|---|---|
| as it was | 26.2 |
| only the bucket's turns | 31.2, 33.2 |
| only thinning and the halves | 35.5, 42.7 |
| all but the bucket's turns | 29.6, 5.0 |
| all but thinning | 12.4 |
| all but one range in flight | 6.8 |
| all but the followers' rate | 2.6 |
| all but the halves | 2.4 |
| **all** | **2.2, 14.6, 2.5, 2.6** |

The 14.6 s came at a load average of 250, and was not explained. A bucket that serves some PUTs ten times as slowly as others still gives long gaps.

Then small batches were exempted from thinning, for the sake of quiet partitions. That build gave 9.8 s here, and **2.0, 6.0 and 9.9 s on a quiet machine,** side by side. Batches of 16 KiB gave 14.6 s there.
So **the target is met in about half of the runs.** We did not find what the others wait for, nor whether the exemption made them more frequent.
One suspect: a range that filled slowly is forty objects and lands at once, which lets its shard have several in flight again.

**The price** is retries: 23,000 to 42,000 in a minute, where there were 10,000 to 14,000. Each sends its batch again.

## Stock clients

Each wrote 300 small records a second to 90 partitions, beside that load. None failed, and every acknowledged record was read at its offset. These are the longest gaps of one run each, in seconds.

| | Java | librdkafka | with idempotence | franz-go |
|---|---|---|---|---|
| every second batch thinned | 13.1 | 3.5 | 3.4 | 5.5 |
| **small ones exempt** | 4.0 | 0.4 | 0.7 | 0.4 |

Java's figures may include its start, on a crowded machine. In the first run librdkafka stored 64 records twice, as it may without idempotence. Such a producer is never thinned.
A later run logged its errors: six leads moved, it was told only NOT_LEADER_OR_FOLLOWER, and none of 20,727 records was stored twice. So the cause of those 64 is not known.
A leader that is deposed with entries in flight, as on a stalled machine, must still say that their fate is unknown, and such a producer then sends them again.

Stock clients were also the heavy load, on one shard with a log of 64 MiB and a bucket of 1.5 MB/s. These are the longest times in which a topic did not grow, in seconds, in one run of a minute each.

| | Java | librdkafka | with idempotence | franz-go | kafka-python |
|---|---|---|---|---|---|
| before | 5.5 | 6.4 | 13.0 | 13.7 | 4.3 |
| with thinning, before the review below | 6.0 | 9.8 | 12.0 | 13.2 | 3.0 |

So thinning neither starves them nor helps them there. None lost a record or stored one twice. Without idempotence, librdkafka's retries reordered records in both builds.
In a shorter run of both builds sarama ran out of retries, and KafkaJS stored a quarter or more of its records twice. It is known to send a whole request again when one partition is refused.

## What a review found

| fault | remedy |
|---|---|
| The halves let a heavy batch pass a light one. A connection leaves the light line at once, so a producer without idempotence would have had its records reordered, with no retry and no error. | The halves are gone. |
| A retry ended its refusal as it arrived, while later batches of its producer still waited. Those were then proposed ahead of it. | It ends the refusal on arrival only if none waits. |
| A waiting batch of the last epoch ended a refusal in the new one. | It counts as ahead of the refused batch. |

The figures above are from before these changes.

**The bucket's turns flatter the comparison.** They are the better model of a full link, since TCP shares one about evenly, and the race for tokens had no counterpart in a network.
But exact turns are the best case, and a bucket that throttles by refusing requests is not even at all. The fair pairs are 31 and 33 s before against 2 to 15 s after, with turns,
and 26 s before against 5 and 30 s after, without. So a gain is shown only for a bucket that shares evenly.

## Not built

| option | why not |
|---|---|
| Kafka's `throttle_time_ms` | Java sends five requests at once when its pause ends, so the pause is five rounds. Reasoned only. |
| Serving the pair that has waited longest, with no refusals | Answers leave a connection in order, so a quiet partition still waits for the four requests ahead of it. Reasoned only. |
| Thinning every producer | sarama retries only three times, and a producer without idempotence would reorder its records. |

A round is every busy pair's batch divided by the shard's rate, and a gap is up to two rounds. No order of service can give each pair a batch more often than once in a round.

## What it meets

| | |
|---|---|
| an outage | The rate is forgotten once sealing stops, and thinning ends with it. |
| a slow bucket | At a steady 2 s an upload takes under 4 s, so several ranges stay in flight. |
| idempotence | A refusal stays noted while the batch ahead of it is proposed, so no batch skips it. |
| a follower that stands in | Only the leader thins, and its refusal is passed back like any other. |
| an upgrade, a move, a restore | Nothing that is stored or sent has changed. |
