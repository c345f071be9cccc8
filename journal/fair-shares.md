# Fair shares: light users first, and a window for the heavy

**Problem.** [Admission control](admission-control.md) held back connections with over 256 KiB unanswered. It missed a flood over many connections, and did nothing about the log's room.
`weir bench neighbours` showed it: beside a flood of tiny records, a light producer's ack p99 went from 2.6 ms to 579.

[The design page](../docs/design/fairness.md) describes what replaced it.
