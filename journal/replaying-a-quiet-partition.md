# Replaying a quiet partition, and taking turns at the index

**Problem.** A partition that gets a record now and then has one small extent in every range, and each costs a GET. A replay of one
took 400 to 700 ranges a second from a bucket with a latency of 50 ms (p50) and 200 ms (p99). Thirty days are 46,000 ranges at one a minute,
and 320,000 at the pace of `peak`. The goal was ten times that speed. **It came to eight.**

## Three limits, each hiding the next

Ranges a second, for 12,000 ranges of one batch each, in simulated time (`a_quiet_partition_is_replayed_at_thousands_of_ranges_a_second`).
These runs had plans of 4,096 extents, 16 pages ahead and 256 small GETs.

| long plans | pages read ahead | more small GETs | ranges a second |
|---|---|---|---|
| | | | 589 |
| | | yes | 585 |
| yes | | | 931 |
| yes | | yes | 936 |
| yes | yes | | 1,340 |
| yes | yes | yes | 2,738 |

1. **The plan** held 256 extents, and records are served in order. So each slow GET stopped all.
2. **The index** was read one page of 64 extents after another. That alone allows about 1,000 a second.
3. **96 GETs** could read ahead at once. That allows 1,600.

Our first guess was the third, which by itself gains nothing.

| 46,000 ranges | ranges a second |
|---|---|
| with plans of 256, as before | 604 |
| as in the last row above | 3,610 |
| 32 pages ahead | 3,968 |
| and 384 small GETs | 4,047 |
| and plans of 8,192 | 4,974 |
| **as kept,** with the slow start below | **5,015**, or 4,559 with 4 kB in each range |

With a real broker and librdkafka, on a crowded machine, 7,538 GETs took 11.1 s before and 8,956 took 2.6 s after.
S3 promises 5,500 GETs a second for a prefix, so reading further ahead has little more to give.

## What it may not cost

- **Memory.** A connection keeps a buffer as large as its largest answer, so small GETs have connections of their own, at 64 KiB each.
  They take 15 MiB from the cache of a broker that has 1 GiB for cold reads. One with 256 MiB or less gets none.
  A plan may be that long only while all cursors together take under an eighth of their memory.
- **A bucket that throttles.** At first all 512 GETs could start at once. A bucket that allowed 200 requests a second refused the burst, the window
  narrowed too far, and a crowd then got 159 a second instead of 166. Starting after 128 successes, or reading pages ahead meanwhile, still cost up to 12%.
  Now nothing extra is asked until 512 GETs in a row have succeeded, and that crowd's counts are exactly what they were.

## Rewriting small extents

Not built. If a partition's small extents were joined whenever 64 ranges are folded, the same replay would take 64 times fewer GETs. But every
quiet byte would be downloaded and uploaded once more, whether or not anybody replays it, and deletion would have to know of two copies. Compaction needs all of that
too, and it should be built there. Until then, 320,000 ranges take about a minute, and 13 cents at S3's prices.

## Replays on a machine that has no processor to spare

Cold reads give way to everything else, by design. With 8 busy programs for each core, 200 replays still got 307 MB in 12 s. With 15 the slowest got a nineteenth of the mean. With 20 they got three GETs, though in that run sealing was late too.
`test_200_groups_replay_within_cold_memory_and_none_is_starved` judged such a window of 12 s, and twice read too little to tell, at load averages over 300.
It was first made to skip when the broker had waited for a processor. That was wrong, since it could hide a real failure.

It now writes a fixed history of 320 MB, and each replay reads 4.8 MB of it, however long that takes. From the moment when they are half done on average, no partition's replay may be under a quarter of the mean.
The bounds on memory and on the bytes from the bucket are as before. The replays are plain connections now, which join no group and keep no pace.

| the slowest over the mean, at its lowest, with a debug build | 32 MB | 128 MB | 32 MB, beside producers |
|---|---|---|---|
| 32 cores at a load average of about 200 | 0.81 | 0.41 | 0.79 |
| 4 cores with 60 busy loops, on a machine at about 500; the tests took 2 to 3 minutes | 0.75 | 0.41 | 0.73 |
| a planted bug, which serves the line by the consumers' ids | 0, and fails | 0.25, and just passes | 0, and fails |

So a crowded machine makes the replays slow, but does not starve one beside the others. The nineteenth was probably a window that ended before every replay had begun.
Whether each of 200 replays keeps its rate beside producers at `peak` was not measured.

## One line for the index

GETs of records were shared by user, but all cursors waited for the index's pages in one line. In a simulation, one user began 3,000 cursors
that each needed pages of their own, and another began one (`a_users_replay_does_not_wait_for_the_index_behind_another_users_thousands`).

| | the second user's first record came after |
|---|---|
| one line | 12.6 s |
| users take turns at pages, and at starting a lookup | 2.3 s |
| and a user may run only as many lookups as there are places free | 0.5 s |

Turns were not enough, because all places were taken by lookups that each waited for its second page behind the others' first.
