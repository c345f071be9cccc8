# Erased records stayed just below a start, and on the brokers' disks

**Who found it.** The first was a known issue. An operator who tried Weir as a replacement for Kafka found the second, and the starved replay below.

## Just below a start

**Cause.** [Erasure](erasure-by-revisions.md) copied whole extents. A start inside an extent left up to 1 MiB before it, perhaps for ever.

**Fix.** At version 7 a sweep also names the range of the extent that it ends in, and the revision keeps only the records from the swept offset on.
The batch at that offset is encoded again, as a revival does it. No format changes. The upgrade plans one pass over each shard that has such a partition.

**Keeping expiry cheap.** Under steady expiry every start is inside an extent all the time.

| rule | why not, or why |
|---|---|
| Trim at every sweep. | It would copy a range of each shard every ten seconds. |
| Put off an extent that will expire within the hour. | Retention can be lengthened meanwhile, so the pass would have to come back to it, and would never rest. |
| Trim only if the present start is still inside the extent. | Chosen. A sweep is a backup window behind the start, so this needs no clock and no state. |

A start that passes an extent within a window has nothing copied, and makes no step: `a_start_that_keeps_moving_has_nothing_copied`.
The rest is arithmetic. Starts move every thousandth of the retention. At 7 days that is ten minutes, and they have left the extent long before the two hours are over.
At 90 days it is 2.2 hours, so one range of a shard may be copied each time. A range lasts a minute at most, which makes under 1%.
With `backup.window` at 0, the range that a start is in may be copied at each move. Erasure's limit of 32 MiB a second holds throughout.

**What it meets.**

- **A restore from a copy** matched revisions by an extent's first offset, and would have given up a range whose trimmed revision was late. It now matches by the last.
- **A transaction.** The extent keeps its list of aborts.
- **Compaction.** Only extents under the roots are trimmed. Those are dense.
- **A hostile batch** can inflate to 64 MiB, so the trim runs on the inflating threads, and not beside archiving.

## On the disks

**Cause.** Only reuse wrote over a segment, and a quiet log never reaches its next one. Reading the code showed three more places:

- A truncation keeps up to 128 KiB of sealed entries *live*, back to an entry of the sparse index. Relocation would have copied them along.
- A busy log goes round its lowest segments, so those that a backlog filled are never used again.
- With a large manifest, the writer leaves a segment a few blocks early, and those keep what an earlier use wrote.

| design | why not, or why |
|---|---|
| Zero each segment as it becomes free. | It doubles the writes of a busy log. |
| Zero, or delete and allocate again, the segments that stay free. | Recovery without a mark learns from one segment's last manifest that the next has been lost. A zeroed segment breaks that chain. Deleting erases no block either. |
| Encrypt segments under keys that are thrown away. | It costs every write, and the key must be on the same disk. |
| Have the writer use those segments next, and write filler if it is too slow. | Chosen. Recovery sees only what a busy log shows it. |

Only the last was built. A round lasts half of `log.overwrite_within`, and forces nothing in its own first half.

**Cost.** A busy log writes no filler: `a_busy_log_writes_over_an_old_backlog_with_its_own_entries`. In each round it reads up to 128 KiB for each replica, and may make one small write for each replica and segment.
A quiet log that has dropped something writes two or three segments in a round, 256 KiB at a time, and moves what is live in them. One that has dropped nothing writes nothing.
The effect on an acknowledgement's p99 was not measured.

**What is left.** The time counts from a broker's start, so one that is restarted more often than hourly may not finish a round.
A segment with unreadable live bytes is not written over until they are repaired. Neither are the blocks of a segment's file that the log has given back.

## A starved replay

With `cold.memory=128MiB`, fetches were refused 13,530 times and nothing said so. A broker now raises an alarm once reads have been refused for want of cursors for 5 s.
So it does when, for that long, memory is short and some reader has waited 5 s for its GET to begin. Short memory alone would be wrong, since any fast replay fills it. The alarm ends 10 s after the shortage.
