# After an outage, a broker rewrote all of its log's space twice an hour, for good

**Who found it.** The independent tester of disks.

**How it showed.** A broker took 400 MB while the bucket was down, and sealed them. With one tiny record a second, it then wrote 25 segments of filler in every round of overwriting.

**Causes.** A round writes over each segment that holds dropped bytes, and in three ways it left such bytes in all of them again.

1. Filler was put in a stream and then dropped, as a record is.
2. A segment with a few live bytes is emptied at once. So the checkpoints followed the filler from segment to segment, and left a copy in each.
3. The log has one place at which it writes, so new entries land among the filler. A pass takes twelve minutes, in which any load reaches every segment.

**A wrong guess.** The first cause seemed to be the only one. With that cured, the broker still wrote 25 segments in each round.

| cure for the third | why not, or why |
|---|---|
| Write a whole segment of filler at once. | Acknowledgements would wait for 64 MiB. |
| Zero free segments where they lie. | A start reads all of a segment whose first block says nothing. And the last manifest of one segment shows that the next has been lost. |
| Give the segments back after the pass. | The entries that landed in them would stay in the disk's free blocks. |
| Zero the segments that the log no longer needs, and then give them back. | Chosen. Recovery sees what it sees on a short disk. |

**Fix.** Filler goes in a stream that is never live. Nothing is moved for tidiness while filler has more segments to go through. In a round's second half, surplus segments that are still due are zeroed and removed, from the last.
The one before the active segment is spared, for its last manifest.

**Cost.** A later backlog must allocate its segments again, as a new log does. Another program can take that space meanwhile. No format changed.

**What is left.** A broker that starts cannot tell what its last process had dropped. So its first round writes over every segment that it still owns, once, and moves what is live in them.

**Tests.** `a_quiet_log_writes_over_an_old_backlog_only_once` and `a_log_with_a_little_load_zeroes_the_segments_of_an_old_backlog_and_gives_them_back`.
