# Early builds that name themselves were not refused

**How it showed.** A cluster of version 4 whose brokers called themselves 0ae04c99 took this build in a rolling upgrade. The two apply a log differently: the room for revocations has changed since, and so has the command that freezes a partition.

**Cause.** [The refusal of early builds](commits-between-two-versions.md) took every peer that names its build in the greeting for a finished one. Version 4 went on changing after greetings had names.

**Fix.** The name is looked up in the same list, which now goes further. A peer of the broker's own build is never refused.
Whoever changes how version 4 is applied must add the commits before that change to the list.

**Cost.** None for a finished build.

**Test.** `test_an_early_build_that_names_itself_is_refused_too`.
