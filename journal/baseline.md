# The first version's performance, before any tuning

The tag `baseline` (623b8b2) is the first full version, before any tuning. These are medians of three alternating runs of
12 s on one machine. [performance.md](../docs/performance.md) has every run, and the conditions.

| ack p99; broker cores | Kafka 4.4, no fsync | `baseline` | tuned (f58a52d) |
|---|---|---|---|
| `peak`, 9 brokers | not run | 57 ms, worst 5.5 s; 14.3 | 51 ms, worst 56; 14.6 |
| half `peak`, 3 brokers | 553 ms; 25.0 | 21 ms, worst 52; 9.0 | 15 ms, worst 28; 8.1 |
| half `bulk`, 3 brokers | 33 ms; 21.9 | 3.6 ms, worst 9.2; 4.4 | 4.4 ms, worst 4.7; 3.3 |

**The design made the gap to Kafka, and tuning added little.** It saved a tenth of the CPU on half `peak`, a quarter on `bulk`,
and none at full `peak`. On `bulk` it cost 0.8 ms at p99, and 2.4 ms end to end.

**A wrong belief.** [The produce path](the-produce-path.md) starts from a first version that could not carry `peak`, and took 87 ms
at half rate. With a small log, a short run and a quiet host, that version carried it twice in three. Much of what looked like
our gain was therefore the disk's cliff and the host's other tenants. All of `baseline`'s worst figures come from one round, in which the host
kept it waiting eight times as long as in any other, and the tuned version met no such round. So these runs do not show that it
bears a busy host better, either.
