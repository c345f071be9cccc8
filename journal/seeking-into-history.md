# Seeking into history, with big ranges

**Problem.** With 256 MiB ranges `replay` [missed its pace](storage-trade-offs.md) in three runs of three, where 64 MiB kept it. The suspects were a seek that
opens an unsealed range, cold reads that give way to sealing, and `cold.memory` against large extents.

**The cause** showed once each ListOffsets and each read-back was timed. Three things met:

1. A seek by time asked the node first. Every unsealed record is later than a time in history, so the node opened its oldest unsealed range, for an answer that the bucket's then replaced.
2. The tail had dropped that range after a second unread. That freed nothing: [its paced upload](pacing-uploads.md) held the same buffers for five seconds more.
3. So it was read back from the log, which took 1.0 to 1.3 s even from memory, and every seek on that broker waited. They then all went to the bucket at once, which took as long again.
   The generator asks its three brokers in turn, so the slowest group began to read after 6 s of the 9.

A 64 MiB range fills in two seconds, so it is hardly ever dropped before it is sealed.

**Two changes.** Either cures this run, but each covers a case that the other does not.

- **The range that is next to be sealed stays in the tail** (`shard/tail/mod.rs`). That also serves a consumer that is some seconds behind, which had the same wait. It costs memory only
  between the end of an upload and its seal. Keeping every range that the sealer holds was not built: the two would have to tell each other, for a gain only in a backlog.
- **A time is looked for in the bucket first** (`kafka/offsets.rs`), and the node is asked only if it is not there. That also holds for a new leader, which has nothing in memory. Such a seek
  into the tail costs one more confirmed read, and searches the index again, because a range may have been sealed in between.

Three brokers with their data in memory, one binary with a switch for each change, single runs:
`scripts/bench --brokers 3 replay --scale 0.3 --set topics.count=12 --set consumers.replay.groups=60 --warmup 32s --duration 9s`.

| | read-backs | a seek's mean wait for the node, ms | the last group has sought after, s | replay, MB/s | slowest group's pace | largest broker, MB |
|---|---|---|---|---|---|---|
| before | 3 | 898 | 6.0 | 229 | 0.11 | 1,881 |
| the range stays | 0 | 1 | 2.0 | 964 | 1.00 | 1,534 |
| the bucket first | 1 | 4 | 2.0 | 967 | 1.00 | 1,704 |
| both changes | 0 | 2 | 1.9 | 964 | 1.00 | 1,537 |

**A false trail.** The first two runs with both changes still gave paces of 0.00 and 0.15, and we looked for starvation in the cold reader's schedule. The machine's load
average was 60 to 80, and the brokers got 2.7 cores of the 7.4 that they need. The old code gave 14 MB/s there, against 484 and 464.
At a fifth of the rate and of the range, with the read-back slowed to the same second, the old code's seeks were slow too, but its groups had the time to catch up.

**What remains.** A seek downloads the extent that it lands in, for each partition, and all of a broker's seeks count as one reader.
A reader of any later range of a backlog still waits for all of that range to be read back.
