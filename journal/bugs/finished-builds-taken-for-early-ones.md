# Healthy brokers exited beside builds that they took for early ones

**How it showed.** In three ways, all from [the refusal of early builds](commits-between-two-versions.md).

- In a cluster of version 4, one machine came back with an empty disk and the previous build. It no longer exited, and each healthy broker that was restarted did.
- A cluster had left its early build for a finished one. The first broker of its next rolling upgrade exited.
- A refused broker with an empty disk had registered before it exited. `weir verify` then could not read what the early builds did next.

**Cause.** Any peer that named no build counted as an early one of version 4. A peer was judged by the catalog that the broker started from, however old. And one registration of a later build ended the early rules.

**Fix.** Version 4's early builds are listed like the others. A peer is judged once the broker has caught up. The rules are those of most registrations.
A topic's settings are also read without their bound, where the early build had none.

**Cost.** A broker that is refused takes part in the catalog's log until it has caught up.

**Test.** `tests/upgrading/test_commits_between_versions.py`, and `catalog/tests/catalog/early_builds.rs`.
