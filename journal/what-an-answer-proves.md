# Believing only what an answer of the bucket proves

## The problem

A proxy in front of the local bucket changed some of its answers.

| answer | what Weir did |
|---|---|
| 303 to a PUT | It followed with a GET, took that page's 200 for the PUT's, and lost 1,000 acknowledged records. |
| 200 to a PUT, with a wrong checksum or none | It sealed the range. |
| 200 to a listing, with an error body | It saw an empty bucket, and an old disk reused offsets. |
| A failure to delete a key that was not in the request | The library panicked, in two brokers of three. |

The common cause was that `object_store` judged the answers. It assumes an honest S3, and keeps statuses and codes private,
so Weir also classified errors by searching their text. That text held the URL, so the prefix `redirects` changed the class of a 500.

## Who judges the answers

| option | verdict |
|---|---|
| Check each answer in an HTTP layer under the library | Only reasoned about. Every body would be parsed twice, and the first parser would have to foresee each panic of the second. |
| Another S3 library | Only reasoned about. Weir would still need its own HTTP client, to pace a body. |
| **Make the four requests ourselves** | Chosen. The library still signs requests and finds credentials. One HTTP client replaces two, and `client/answer.rs` is a pure function that the simulator and the fuzzer run too. |

| claim | proof |
|---|---|
| stored | 200 with an ETag, no body and the request's CRC64. Without a checksum, the object's last kilobyte and its length are read back. |
| already there | 412 with the code `PreconditionFailed`, or else that same reading. |
| these bytes | 206 with just the range that was asked for. A whole object is asked for as `bytes=0-`, so that a page with status 200 cannot pass for it. |
| absent | 404 with the code `NoSuchKey`. |
| all the keys | A whole `ListBucketResult` with `IsTruncated`, whose keys are in order and within the request. |
| deleted | A `DeleteResult` that names every key. |

A well-formed listing that lags cannot be told from a true one. Before an old disk may serve, the archive's next segment
is therefore also read by its name. That helps until the segment is pruned.

`upload_speed` used a median of 108 ms of processor time for 256 MiB before, and 105 ms after. Each had 48 uploads, in
alternating runs on a busy machine, with quartiles of 86 to 132 and 90 to 136 ms. So no difference shows.

## An unanswered PUT

It held up its shard for up to 150 s. That limit cannot be lowered, because on [a narrow link](bugs/a-narrow-bucket.md) megabytes wait
unseen in the sockets' buffers. So a second PUT goes beside the first after 4 s, on a new connection, and one at a time.

The first design doubled the wait after each hedge that lost, and halved it each minute. The guess was that one vain hedge
a minute costs little. But a hedge that is dropped leaves megabytes in the buffers, which the bucket still takes in.
The second design sends no hedge for 150 s after any PUT has stood still and then gone on by itself.

| objects, and the bucket's cap | the bytes alone | doubling | no hedge on a slow link |
|---|---|---|---|
| 1 of 28 MB, 0.4 MB/s | 70 s | 122 s | 85 s, and then 70 s |
| 3 of 28 MB, 0.4 MB/s | 210 s | 307 s | 225 s, and then 210 s |
| 8 of 32 MB, 5 MB/s | 51 s | 54 s | 54 s, and then 51 s |

## SlowDown on cold reads

A quick 503 used to widen the window, and about 85% of GETs were refused. Now it narrows the window, for the index's pages too,
and the pauses have jitter. These are 200 consumers in virtual time, on a bucket that counts requests by the second.

| narrows by; widens by | GETs allowed a second | refused | served a second |
|---|---|---|---|
| 1; 1/8, down to two GETs | 20 | 38% | 19 |
| the same, and a refused GET rests 0.5 s at that floor | 20 | 28% | 17 |
| the same, with a rest that grows below the floor | 20; 200 | 15%; 16% | 18; 89 |
| 1/8; 1/64 | 20 | 20% | 18 |
| **1/4; 1/32** | 20; 200 | 16%; 15% | 18; 192 |

Large steps collapse the window in each burst of refusals, and small ones take a thousand refusals to come down.

## Credentials

The library gives no token in its last five minutes if the renewal fails. Weir now keeps the last one, and lets the bucket say
when it has expired. That was tested with a stand-in for the provider. Nothing here has met Amazon's S3, KMS or token services.
