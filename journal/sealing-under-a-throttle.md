# Draining a backlog into a throttled bucket

**Problem.** After an outage of 30 s, a bucket that allowed 1.3 times the requests that the load needed never drained the backlog.
Every range in the backlog sent all of its objects at once, and they all retried in step. When one of a range's 41 PUTs had failed ten
times, the range was given up, and all 41 went again under new names. So the allowance was spent on orphans.

## What changed

- **An upload goes on where it was.** It keeps its keys and a set of what has landed. One failure no longer drops the other PUTs, because nobody
  would know whether those had landed.
- **A PUT that got no answer is looked for before it is sent again.** At first it was simply repeated, up to 32 MiB to hear "that exists". A GET for each
  object would, by arithmetic, spend 984 of the 2,220 requests that the test in virtual time has to spare. A range's keys begin alike, so one listing
  serves them all. It also means that no body is sent to a bucket that is down. A new leader still uploads under new keys, since it cannot know the old one's.
- **A window** limits a broker's PUTs, oldest range first. Without that order a tight throttle leaves every range nearly done and none sealed.
- **Pauses have jitter**, and a PUT keeps its place in the window while it pauses. A store that refuses in a millisecond would
  otherwise be asked hundreds of times a second through a window of one.

## How the window moves

Only the last was built. The others were reasoned about.

| rule | why not |
|---|---|
| Halve on SlowDown and add one each round trip, as TCP does | Its sawtooth averages three quarters of the limit. Three quarters of 1.3 is less than the load. |
| A rate, in requests a second, as the AWS SDKs' adaptive mode has | It needs an estimate that bursts of 41 and then silence make poor. A window follows the bucket's latency by itself. |
| A setting | The limit is shared by all brokers, and S3 moves it. |
| **Minus a half for each SlowDown, plus an eighth for each success** | It balances at one refusal in five, so the bucket is always kept busy. |

The price is that fifth: a refused PUT has still sent its body. And a store that refuses more than a fifth at random, whatever the load,
holds the window at one.

The crate may read no randomness, so that the simulator repeats. Jitter is a hash of the key and of the nanoseconds that the tries took.

## Measured

Three brokers and shards, 40 topics, 2 MB/s, `seal.size=4MiB`, `seal.interval=5s`, and a bucket that takes 50 ms at p50 and 200 at p99. The requests of 30 quiet
seconds gave the need, 21.7 and 20.4 a second. Then 30 s without the bucket, and then 1.3 times the need. One run each, on a busy machine; the second is a debug build.

| unsealed MiB, after | 0 s | 30 s | 60 s | 90 s | 120 s | PUTs that landed | SlowDowns |
|---|---|---|---|---|---|---|---|
| before | 63 | 95 | 100 | 98 | 99 | 3,189 | 17,603 |
| after | 65 | 57 | 47 | 37 | 26 | 2,964 | 2,286 |

About 8 MiB are unsealed at any time. The old code landed *more* objects and sealed less. By arithmetic, 0.3 to spare drains 30 s of load in 100 s
at best, and this would have taken about 175. The need left out deletions and GETs that find nothing, so there was less to spare than that.
Two requests in five were refused, not one, presumably because no window narrows below one.

It was run again with the listings in place, and with a need of 23.7 a second, measured afresh. 67 MiB became 52, 31, 7 and 7. With no added latency,
68 became 49, 30, 9 and 5. The allowance was a sixth higher than before, so the two runs do not show that the listings made it faster.

`tests/history/test_bucket_outages.py` holds this at half the scale. `crates/core/index/tests/tier/throttling.rs` holds the same in virtual time. There, 45 ranges became 0, 7 and 10 in two minutes, at 1, 50 and 500 ms a request.

## A bucket that is down

The window narrowed only on SlowDown. In an outage every waiting object tried again by itself, mostly with a listing, so the requests grew with the backlog.

| option | why not |
|---|---|
| narrow on any error | It widens by an eighth for each success, so the backlog would start slowly just when the bucket is back. |
| longer pauses | The rate would still grow with the backlog, and the outage's end be noticed later. |
| four objects at a time after 32 failures in a row | Each new holder of a place began again with pauses of 50 ms: 75 requests a second. |
| **that, and the longest pause at once** | |

The width is kept, so the first success lets everything go. Three brokers under `weir bench fleet --scale 0.002`, one run each, on a busy machine:

| | before | after |
|---|---|---|
| requests a second, healthy | 26 | 26 |
| in the outage's first 10 s | 105 | 19 |
| in its fifth 10 s | 534 | 12 |
| seconds until the backlog of 48 MB was sealed | 3 | 3 |
