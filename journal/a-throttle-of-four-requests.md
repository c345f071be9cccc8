# A throttle of four requests a second

**Problem.** A backlog is to halve when the bucket allows 30% more requests than the load needs. Since [topics share objects](sharing-objects.md), the test's load needs about three requests a second, and not thirty.
It then failed once in a full run: 20 MB of 31 were left after a minute.

**Cause.** The allowance was all used, but only half of it by PUTs. Each broker looks for a roll call and for a claim every 4 s, whatever the load.
With seven requests in ten refused, those looks were slow, and a slow look for a claim reads every segment that was archived meanwhile. Of 560 tries in one traced run, 180 were uploads and 131 were reads of segments.

| variant, on a crowded machine | runs whose backlog had halved at one of eight looks, 4 s apart |
|---|---|
| as it was | 8 of 10 |
| the archive's write does not back off ([the patch](patches/an-archive-that-insists.patch)) | 1 of 10 |
| a look for a claim ends at its first SlowDown | 11 of 14, with the machine more crowded and the runs longer |

We first guessed that the archive's write was starved, since the backlog fell in large steps. But a prompt archive writes a segment for each seal, and so leaves less to the uploads.

Neither variant cured it, so neither was kept at first. The looks for a roll call and the markers' writes must go on retrying, because a broker that misses them counts as cut off from the bucket.
One look that serves for both the roll call and the claim would halve the fixed requests, and is untried. The case is a known issue. Its test keeps its limits, and is marked as one that may fail.

## A second try

The test sets its allowance by what it has measured, and a crowded machine gets up to four times as much. So the table has only the runs that were allowed under four requests a second.

| variant | seconds until the backlog had halved, of 60 |
|---|---|
| as it was | 31, 53, and twice not at all |
| a look for a claim ends at its first SlowDown | 22, 24, 25, 27, 28 |
| **and none is made within 4 s of a new segment** | 21, 22, 23, 23, 25, 38, 50 |
| and uploads rest when their window is one ([the patch](patches/a-rest-before-each-object.patch)) | 22, 23, 24, 57 |

The first two changes were kept. The second gains nothing under this throttle, but spares a busy cluster half of its fixed requests. The rest gained nothing, and failed the test of a wider throttle, whose allowance it left unused.

All 46 runs with both changes were in time. In the one of 50 s, no segment was written for 40 s. Two requests in three are still refused, and the roll call still takes a fifth of the allowance.
So the margin is thin, and the test keeps its mark.

## What is left is the markers

With its own allowance the test passed ten times of ten, in 7 to 17 s. But the crowded machine had given it 3.9 to 7.1 requests a second. So these runs fixed the allowance at three, and the bucket logged each request.

| variant | seconds until the backlog had halved, of 60 |
|---|---|
| neither change | not at all, four times of four |
| only no look within 4 s of a new segment | not at all, four times of four |
| both changes | 43, 44, 48, 57, and twice not at all |
| both, and a look for a roll call writes no marker | 25, 25, 26, 29, 42, 48 |

While any broker has a trouble or is out of reach, each one's look includes a PUT of its marker. Those took an eighth of the allowance.
The last variant only measures that cost, and cannot be kept: the PUT is how [a broker that cannot write](bugs/one-broker-loses-the-bucket.md) knows to stand aside. A broker could skip it if one of its uploads has succeeded since its last look. That is untried.

## The look retries again

A review took the first change out again. Until a broker sees the claim of a restore, it acknowledges records that can never be sealed. A look that gives up at a SlowDown makes that time longer,
and a bucket is likeliest to throttle during a restore. That outweighs a quicker drain at three requests a second. Only the second change is left.
