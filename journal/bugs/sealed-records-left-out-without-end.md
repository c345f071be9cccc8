# Sealed records were left out again and again

**How it showed.** A librdkafka consumer with a `fetch.min.bytes` of 120,000 asked for its coordinator every second. Beside 100 replays in a `cold.memory` of 32 MB, it got neither of its two sealed records in 30 s.
Before [a question ended such a fetch's wait](a-commit-that-drops-every-coordinator.md), it got both in 5 s.

**Cause.** A fetch with too few bytes left its records out, and only the very next fetch kept its deadline. In a busy cache they were gone by then, so that fetch had nothing to leave out, and the deadline was forgotten.
The fetch that had them again began a fresh wait, and left them out again.

**Fix.** The deadline is kept until a fetch gives records. Once it has passed, a single byte is enough. A fetch with nothing to give waits as long as it asked to, so the client does not spin.

**Cost.** If the consumer has been given other partitions or has paused meanwhile, one answer may have less than `fetch.min.bytes` before its own wait is over.
While `cold.memory` is that short, records that were left out can still be slow to come again. Consumers that asked once or twice a second got an answer about every 12 s, and those that did not ask every 2 to 5 s.
That fits the 10 s after which a cursor that has read past them is closed. With memory to spare they kept pace. A consumer without a minimum meets none of this.

**Tests.** `records_that_were_left_out_stay_due_while_they_are_read_from_the_bucket_again` and `a_fetch_with_nothing_to_give_waits_though_records_are_overdue`.
