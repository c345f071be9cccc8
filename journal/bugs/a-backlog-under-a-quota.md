# A backlog under a quota was never acknowledged

**Who found it.** Two independent testers: the one who audited the limits, and the one who read other brokers' bug reports.

**How it showed.** Twenty librdkafka producers with 20 s of their quota to send had 650 of 2,000 records acknowledged in a minute, and 6,000 stored.

**Cause.** A produce was charged on arrival and held without a bound. Its connection was not read, so nobody saw its client hang up. Each retry was charged again, and waited behind the abandoned copies.

**Fix.** A produce waits for 2 s, and then goes ahead on up to 30 s of credit. Without credit it is refused, retriably, at half of its timeout, which counts from when its connection was last read to the end.
The broker asks the kernel every 50 ms whether a held connection has ended. A produce that is refused or given up is refunded.

Kafka's way, to answer and then stop reading, lets a client escape by reconnecting. No rule can hold every client to the rate, bound every wait and refuse nothing, so the last was given up.

**Cost.** A burst may pass before the quota bites. A refusal can reorder a pipelining producer that is not idempotent, as any retry can.

**Tests.** `a_burst_is_acknowledged_within_its_timeout_and_its_clients_are_told_to_wait`.

[A quota that only delays](a-quota-that-only-delays.md) has since replaced the credit and the refusal.
