# A very tight throttle moves leads

**How it showed.** A bucket was held to a few requests a second for 170 s, while a producer wrote 300 records a second.

| brokers | requests a second | times that a broker stood aside | changes of leader |
|---|---|---|---|
| 3 | 3 | 2 | 5 |
| 5 | 3 | 4 | 8 |
| 5 | 1 | 0 | 0 |

**Cause.** Over four requests in five were refused. By bad luck one broker's small requests then fail for 25 s while another's keep landing. That is [the sign of a broker that has lost its own way](one-broker-loses-the-bucket.md), so it stands aside.
Each that was watched to the end came back within 10 s, and its shards' leads went home.

**It breaks no promise.** Only an outage is said to move no lead. Every record was acknowledged and read back. With 3 requests a second sealing kept up, and every backlog was sealed within about 2 s of the throttle's end.
But the broker's trouble led the operator to "A wrong bucket", so [operations.md](../../docs/operations.md#a-slow-bucket) now says what it means.

**Why the rule stays.** To take a SlowDown for a success would leave its leads with a broker that alone is refused, as by a proxy with a limit of its own. Its logs would fill while others could seal them.
That stops producers, where a needless transfer costs them one retry. This is reasoned, and was not built.
