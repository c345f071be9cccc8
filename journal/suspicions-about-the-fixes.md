# Suspicions about the fixes of cluster version 4

Each fix was attacked by somebody who had not written it. What was reproduced is fixed, or is among the README's
[known issues](../README.md#known-issues). These were only read in the code. Each is to be reproduced or refuted.

| where | what might happen |
|---|---|
| a broker that is cut off | It takes a proxy that accepts connections for a dead peer as proof that the peer runs, and it probes only the main listener. |
