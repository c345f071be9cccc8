# Protobuf formats, apart from the live types

**Problem.** One byte versioned the log, the peers' messages, the catalog and the bucket. Under it lay postcard, which is positional, derived on
the live structs. One new field in `TopicSettings` made every old catalog unreadable, and no test noticed. Two commits of "format 3" aborted on each
other's logs. Raising the byte instead would have disowned the whole bucket.

Only the chosen option was built. The others were reasoned about.

| option | verdict |
|---|---|
| Keep postcard, with a frozen copy of each struct for each version | Small and quick. But every new field copies a struct and all that hold it, and nothing outside Rust can read a bucket. |
| Tags derived on the live structs (bilrost, minicbor) | The least code. But a change of format still looks like any other edit, which was the defect. |
| prost's derive on separate Rust structs | They stand apart, but there is no schema for a test to compare. |
| **`.proto` files, compiled by protox and prost** | Chosen. A reviewer sees a change of format as a change to a `.proto` file. A test can list every field. The build needs no `protoc`. |

It costs a conversion in each direction for every type, in each crate's `format` module. Those take their structs apart without `..`, so a new live
field does not compile until somebody has decided how it is stored.

Entries of records, the log's frames and appends stay packed by hand. Long tables, such as extents, producers and group offsets, are stored by column
as packed differences, since a message for each row would spend more on tags than on data.

Measured on a busy machine, one run each:

| | postcard | now |
|---|---|---|
| the index's roots for 90 days: size | 40.1 MB | 25.2 MB |
| the same: time to encode | 101 ms | 249 ms |
| the same: time to decode | 112 ms | 174 ms |
| a page of the index: size | 4,597 B | 4,704 B |
| the same: time to decode | 6.7 µs | 16.6 µs |
| 250 groups of 4,000 offsets: size | 9.0 MB | 5.0 MB |
| the same: time to decode | 508 ms | 104 ms |
| 40,000 users with their ACLs: size | 6.7 MB | 7.0 MB |

The catalog is encoded and decoded by jobs, so its slower times delay no acknowledgement.

**Two tests, since each has a gap.** A stored sample shows a change only in the fields that it sets. The list of fields, `schema.txt`, shows every
field but not its meaning. Neither sees a change in how a command is applied, so the rules that decide a shard's state are named in the `.proto` files as
part of the format, and a real upgrade runs old and new brokers on the same logs.

**A wrong guess.** We expected tags to make everything larger. The columns saved more than the tags cost.

**The main job** does not feel it. These are three alternating runs of half `peak` on a shared EPYC, 12 s each, every record checked. "Now" (0af9946) also has all the
fixes to safety that came with it. The runs of one commit differ by more than the two commits do.

| | b583c67 | now |
|---|---|---|
| 3 brokers: ack p99, ms | 14.6, 13.1, 17.1 | 10.0, 11.3, 14.8 |
| 3 brokers: MB/s a core | 18.9, 17.8, 19.0 | 18.4, 18.6, 18.2 |
| 9 brokers: ack p99, ms | 24.1, 32.1, 25.6 | 33.1, 26.5, 30.0 |
| 9 brokers: MB/s a core | 9.4, 9.5, 9.4 | 9.4, 9.3, 9.4 |
