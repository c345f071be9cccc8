# A search by time that outlasts its request

**Found by** a developer, when a crowd of searches took 15.5 s on a busy machine.

**How it showed.** With a `cold.memory` of 32 MiB and a bucket at a steady 2 s, a search of 160 partitions whose extents do not adjoin takes 20 s. A request is answered after 15 s,
with KAFKA_STORAGE_ERROR for the partitions that are left. kafka-python asks again for those, and succeeds. librdkafka's `offsets_for_times` fails, whatever its timeout.
A second call succeeds, because what was fetched is still in the cache.

**Tried, and undone.** librdkafka repeats the request at LEADER_NOT_AVAILABLE, so a search that ran out of time was given that code. The call then raised no error, but returned
the offset -1 for a partition that had run out of time. To a consumer that means the end, so it would skip records, which is worse than an error.

**Not tried.** A request could go on for as long as it makes progress. But Java gives one up after 30 s, with the answers that it would have had, and the promises bound a search at 20 s.

**Fix.** librdkafka keeps the rows of every answer, and returns the first for each partition. That is why no error code can help. But after a hang-up it has no rows, and repeats the request until its caller's timeout.
So a broker hangs up on it if time has run out, and the bucket was still answering in the last half of that time. A bucket that is down, or a damaged object, still gives error 56.

**Cost.** The client's other requests on that connection are repeated too. So a connection that has produced is not hung up on. The admin client's `list_offsets` gets a transport error in place of 56.

**What is left.** If its only broker hangs up, librdkafka drops all requests and starts from its bootstrap list. So a single broker still answers 56.

**Test.** `test_a_search_by_time_outlasts_a_request_over_a_slow_bucket`. Its case of a single call by librdkafka to a single broker is expected to fail.
