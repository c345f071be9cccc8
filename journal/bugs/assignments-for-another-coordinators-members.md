# A group took assignments that were made for another coordinator's members

**How it showed.** Seed 9400807 of `--kafka --reshaping` gave a member an empty assignment.

**Cause.** As in Kafka, a classic group's generation is logged only with its assignments. A new coordinator began generation 30 with members A and B. The deposed one then began generation 30 with A and C.
A led both, and took its assignments for the second to the new coordinator. C was only an earlier id of B's. So B got nothing, and nobody would have read C's partitions until some later rebalance.

**Fix.** Assignments that both name a stranger and leave a member out start another rebalance. Either alone is still accepted, as on Kafka, since a client that always did so could otherwise never settle.
So if the deposed coordinator had only a member more, that member's partitions still wait until it joins again, which it does at once unless it dies just then. To hold each join's answer until the lead is confirmed would close that too, and is untried.
