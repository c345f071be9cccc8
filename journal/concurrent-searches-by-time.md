# Serving many searches by time at once

**Problem.** Quillmark's replay begins with 200 groups that each seek 100 partitions by time. With `cold.memory` small against the history, nearly all of them got
KAFKA_STORAGE_ERROR, though one alone took 0.2 s. `test_200_groups_seek_at_once_in_a_history_ten_times_cold_memory` shows it with librdkafka: at `b583c67`, over 190 of 200 failed.

**The cause was not the one that we expected.** We took it for a deadline: a search downloads a whole extent, and 20,000 of them take time. But the errors came
after a second. A search read its extent through a cursor, of one consumer that stood for all searches. The cursor stayed for ten seconds, with a plan of 16 extents that
nobody wanted. Cursors have a sixteenth of the memory, and once that was full every search of another partition was refused. We inferred this from the timing and the code.

Reading the code showed two more faults, which only a long history would meet:

- Each search read its pages of the index with GETs of its own, 32 at a time. Thirty days are up to three levels deep. At two pages each, a broker's 6,667 searches would take 25 s.
- A user's searches passed a gate, 128 at a time. Two that wanted the same extent shared it only if the cache still had it.

**Options.**

| | a search downloads | |
|---|---|---|
| more memory for cursors, or one consumer for each connection | an extent | It moves the cliff. Equal shares also make all requests finish last, together, so past the deadline none does. Reasoned. |
| smaller extents | a quarter, at 256 KiB | Up to four times the rows in the catalog, for every reader, for ever. Reasoned. |
| a finer time index: a mark every 32 KiB, each with a checksum | a thirtieth | A new format. A packed extent is inflated whole, so it would have to be packed in pieces, and shrink less. Old history would not have it. Reasoned. |
| the answer in the index: every record that raises the highest timestamp so far | nothing | About 1% of the data, and sealing would have to inflate every batch that a client compressed. Reasoned. |
| **a waiting list** | an extent, or a share of one | Built. |

**Chosen** (`cold/waiting_list.rs`). A search holds nothing but its place in line. One GET answers all who wait for an extent, wherever they stand, and grows over
neighbours that anybody waits for. So the longer the line, the less each search costs, and a crowd downloads the history once at most. Pages use the same list.
A request's partitions have their pages side by side, so it needs one GET for each level.

- *In order, not in equal shares.* If a crowd is too large for the deadline, its first requests are answered, and only the rest ask again.
- *Users take turns,* at GETs and at opening batches. The gate had to widen from 128 to 8,192 for searches to meet, and it was all that kept one user from another.
- *Searches hold three quarters of the memory at most,* and take turns with consumers that are waiting.

**Measured.** Three brokers, 200 librdkafka consumers and the bucket (50 ms at p50, 200 at p99) on one machine of 8 cores. The history is ten times `cold.memory`.

Three runs each. A cell has how many groups failed, and the seconds until the last was answered.

| `cold.memory` | history | `b583c67` | after | MiB downloaded: before | after |
|---|---|---|---|---|---|
| 32 MiB | 40 even topics | **192 to 194 failed** | none; 3.0 to 3.4 s | | 209 to 215 |
| 256 MiB | 40 even topics | none; 0.8 to 1.0 s | none; 0.7 s | 1,103 to 1,151 | 794 to 796 |
| 256 MiB | one topic | none; 1.2 to 1.5 s | none; 1.0 s | 3,295 to 3,542 | 2,573 to 2,576 |
| 256 MiB | 100 s of `peak` x0.12, in ranges of 32 MiB | none; 0.6 to 0.7 s | none; 0.4 to 0.5 s | 545 to 555 | 385 to 397 |

At 32 MiB only 16 GETs run at once, which is why that row is the slowest. The failure was first reported at 256 MiB. We could not bring it about there.
In the last row the new format is also a quarter smaller.

On a paused clock, 200 requests for 33 partitions each, in an index three levels deep, are answered within 2 s (`cold/tests/promises/searches.rs`).

**What remains.** In thirty days of history no two groups want the same extent, and each search still downloads one: some 600 KB at `peak`. For 200 groups that is 12 GB, or 1.3 GB
for each of nine brokers, and one to two seconds on 10 Gbit/s. That is arithmetic. Only a finer index would cut it.
