# Four libraries with advisories

A review found four RustSec advisories that match `Cargo.lock`. `deny.toml` ignored none. The advisory database was out of reach here, so their ids are the review's, and `cargo deny check advisories` has not been run.

| library | advisory | what was done |
|---|---|---|
| humantime | unmaintained | It was removed. |
| chrono | unmaintained | Weir's own code uses jiff. object_store and s3s still link chrono. |
| fxhash | unmaintained | It stays, with raft. It hashes only brokers' ids. |
| protobuf 2 | unbounded recursion in parsing | It stays, with raft. raft parses only proposals of its own kind of membership change, which Weir never makes. All that is stored or sent goes through prost. |

The first plan was jiff for durations too. By its documents it refuses fractions of days, units out of order, and more than 19,998 years, all of which settings files could have. So `weir-input` has a parser of 25 lines.
It was compared with humantime on three million random strings. It read all 124,358 that humantime accepted to within a second, and printed those durations alike. It also accepts `.5s` and `1.s`.
