# Libraries with advisories

A review found four advisories that match `Cargo.lock`. We could not reach the database, so the ids in `deny.toml` are the review's, and `cargo deny check advisories` has not been run.

| library | advisory | why it stays |
|---|---|---|
| protobuf 2 | It recurses without a limit when it parses. | It comes with raft. Weir's own messages and files go through prost, so it parses nothing from outside the process. |
| fxhash | It is unmaintained. | It comes with raft, and hashes only brokers' ids. |
| chrono | It is unmaintained. | object_store and s3s link it, so to replace Weir's own two uses would remove nothing. |
| humantime | It is unmaintained. | It reads only durations that an operator has written. jiff refuses some that settings files may have, such as `1.5d`. A parser of our own was written at 15a75168, but a library is less to keep. We lack this advisory's id, so the check may still name it. |
