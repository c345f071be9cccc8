# A quota's refusal can reorder a producer that is not idempotent

[A quota that only delays](a-quota-that-only-delays.md) has since fixed it.

**Who found it.** The independent tester of [the fix that brought in credit](a-backlog-under-a-quota.md), of which it is a cost.

**How it showed.** Two librdkafka producers with their defaults sent 120 s of their quota. In one of two runs, records were stored out of order.

**Cause.** Beyond 30 s of debt, a produce is refused with a retriable error. A later one that is already on its way may get credit, and is then stored before the retry.

**Why it stayed open.** Without sequence numbers, a broker cannot tell the retry from a later batch. Holding the produce until its client gives up was worse: that build stored 3,021 records twice in the same case.
No other cure has been tried. An idempotent producer keeps its order.

**Test.** `a_produce_does_not_overtake_an_earlier_one_however_deep_the_debt`.
