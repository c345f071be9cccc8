# The format of objects, with checksums in the index

**The problem.** Every byte read from the bucket must be checked, and a record batch's own CRC will not do. It
leaves out the base offset, length and leader epoch, and a sound batch from the wrong partition passes it. Yet one
partition's share of a range can be anything from 100 bytes to 256 MiB, and a reader wants part of a large one, or
many small ones, in a single GET.

**Options.** All were reasoned about; only the last was built.

| | part of a large run | requests | wrong object noticed |
|---|---|---|---|
| one checksum for the whole run | no | one | yes |
| a table of blocks in the object's footer | yes | one more for each object | if the footer is tied to the index |
| a header before each block | only with a table of where blocks start, or by walking them | one | if each header repeats its identity |
| cap extents at 1 MiB, checksum in the index | yes | one | yes |

**Chosen:** the last. There are no blocks: a large run is simply several adjacent extents, and the index row that
says "partition p, offsets a to b" also says where the bytes are and what their CRC32C is. An object's body is bare
batches, so neighbours join into one GET, and the chunks that the shard holds go to the socket with no copy and
without a batch being parsed. Index pages and checkpoints use the same layout (`crates/core/index/src/object.rs`), and
every checksum is reached from the catalog. A list of contents at the end lets an object describe itself; lookups
never need it.

Since cluster version 2, most extents are [packed](packing-extents.md).

It costs more index rows (we size for 800 a range instead of 400), and up to 1 MiB fetched in vain after a seek.

**Checked** by flipping a bit in every byte of every object of a small history, and by putting each object in every
other's place: no read gave wrong bytes, and the audit named each object with a flipped bit.

**Two traps in the client.**
- `object_store` reports both a failed precondition and S3's 409 (two writes collided, perhaps neither stored) as
  `AlreadyExists`. With its retries off, taking that for "our earlier try landed" could seal an object that does not
  exist. We found this by reading its source. The client tells the two apart, and an upload that meets
  `AlreadyExists` also reads the object's trailer back and compares it.
- A range that starts past an object's end is a 416, which first came out as "unavailable, try again". The test that
  runs one story against both the S3 client and the bucket in memory showed it. It is now a short read, which the
  checksum turns into "corrupt".
