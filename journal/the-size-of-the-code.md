# How the code grew from version 4 to version 5

A review of b988c235 found that fixes had been added case by case, and never folded into rules. It showed that with nine counts.
These are the same counts after the work on version 5, which split the node and added transactions, compaction, quotas and two ways to log in.

| | the review's count of b988c235 | b988c235 | 07e715a3 | change |
|---|---|---|---|---|
| product lines | 92,265 | 92,246 | 123,378 | +34% |
| fields of `Node` | 40 | 40 | 34 | −15% |
| fields of `OwnState` | 22 | 22 | 14 | −36% |
| fields of `Connection` and `Client` | 52 | 52 | 37 | −29% |
| comparisons with cluster versions 2 to 4 | 71 | 72 | 0 | see below |
| files that name a client library | 49 | 49 | 60 | +22% |
| numeric constants, including durations | 876 | 866 | 1,228 | +42% |
| durations | 284 | 284 | 397 | +40% |
| assertion macros | 83 | 81 | 136 | +68% |

## The method

The review left no script, so the counts were made again for both commits. They are within 3% of the review's, at b988c235 and also at 6cdd8af5.

- The files are those under `src/` in `crates/core`, `crates/storage` and `crates/server`. Samples, test files and all items under `cfg(test)` are left out. Lines include comments and blank ones.
- Fields are a struct's own, so a group of fields that moved into a struct counts as one.
- A comparison is an operator before `ClusterVersion::SECOND`, `THIRD` or `FOURTH`.
- A client library is Java, librdkafka, KafkaJS, sarama, franz-go, kafka-go, kafka-python or aiokafka, in code or in a comment.
- A constant is a `const` whose type is a primitive number or `Duration`. Assertions are `assert!`, `assert_eq!`, `assert_ne!` and their debug forms.

## What the counts say

The three large structs are smaller, but the product is not simpler. Constants grew faster than lines, and more files know of particular clients.

The comparisons with old versions are gone, but as many gates for version 5 have come. There are 19 named gates, such as `can_rewind`, with 68 calls by those names.
Six more places compare with `WITH_ERAS` or `OLDEST`. The gates can go when version 4 need no longer run.

There is one assertion in 900 lines, where there was one in 1,140.
