# Storing small compressed batches plain

**Problem.** A producer's zstd makes little of a batch of two events, and what it leaves cannot be shrunk again. Weir compresses hundreds of plain
records together, for its log and for the bucket. So a producer that compresses costs more than one that does not.

**Decision.** A topic with `compression.type=uncompressed` stores its batches plain, as Kafka does. They are inflated for validation anyway, so this
costs one copy and one checksum. Any other topic keeps its batches as they were sent, because its readers would otherwise get more bytes than they were promised.

These are single runs of 30,000 events a second on three brokers in three racks, with about two records a batch (`scripts/bench --bytes`). Each figure is in bytes for each byte of events.

| producers send | between brokers | to the bucket | the same, stored plain |
|---|---|---|---|
| zstd | 1.92 | 0.735 | 1.00, 0.276 |
| lz4 | 1.22 | 0.327 | 1.07, 0.276 |

## Bounding the memory

A hundred bytes can inflate to a megabyte, which the broker now keeps until the answer.

| option | verdict |
|---|---|
| Only batches of up to 4 KiB | A user who sets `uncompressed` expects all of them plain. |
| Up to 4 KiB and eight times the size that was sent | Built first, since it needs no accounts. The tests' own records shrink by more than that, with all nine clients, so users' would too. |
| Refuse a batch that outgrows `max.message.bytes`, as Kafka does | It would stop producers that work today. |
| **Charge the growth to the user, and leave a batch as it was sent where there is no room** | Chosen. A request grows by 8 MiB at most. A batch that is inflated on another thread is charged in advance. |

## Room for lz4

Validation cleared 255 times a block's size before it inflated it. It already walked the block to see that it ends by the rules, so it now does that first, and clears only what it needs.
On a crowded machine, a batch of two records went from 1.8 to 0.85 times the cost of snappy's in the same run (`types/examples/validate.rs`, one run each). That of 500 records did not change.
