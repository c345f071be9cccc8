# A light producer's records fail beside others that obey its quota

[A quota that only delays](a-quota-that-only-delays.md) has since fixed it.

**Who found it.** The independent tester of [the change that shortened `throttle_time_ms`](credit-that-others-paid-for.md), which caused it.

**How it showed.** Three or six Java producers were above their user's 200 kB/s. A sarama producer of that user, with one tiny record every 2 s, failed with NOT_ENOUGH_REPLICAS in 3 of 3 runs of 150 s.
franz-go took 68 to 110 s for one record. No acknowledged record was lost.

**Cause.** Clients that obey are told to wait for only 2 s, so they too use up the credit, and then stand in line for it. A produce waits for half of its timeout: 15 s for Java, and 5 s for sarama.
The line stays longer than 5 s, and a refused produce loses its place.

**Why it stayed open.** There was no time to try a cure on real clients, and the last two changes to this rule each caused a bug. These were considered, and none was built.

- Undoing the change brings back waits of 40 s for each record, and transactions that time out.
- Letting small produces pass the line lets a small batch overtake its producer's refused one, which makes [another bug](a-refusal-that-reorders.md) more likely.
- Giving a short timeout as much more credit as it has less time makes the clients equal. It does not help once the line is over 15 s.

**Test.** `a_light_producer_with_a_short_timeout_gets_through_beside_others_that_obey_its_quota`. In it, the same producer gets through with a timeout of 30 s.
It sets up the debt and a steady line directly. A first version let pipelining producers build both, and its outcome varied in 1 of 300 runs.
