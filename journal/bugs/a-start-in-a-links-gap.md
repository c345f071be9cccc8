# Compacting a linked topic ended one broker after another

**Who found it.** The independent tester of history, and a reviewer of the design, each with real processes.

**How it showed.** `weir link` copied a `compact,delete` topic whose source no longer began at offset 0. A broker ended with `batches come in order`.
Its job passed to the next broker, which ended too, until the catalog had no majority. Restarts did not help. A trim of a promoted topic to just after a gap did the same.

**Cause.** A link's batch spans the gap before its records, so it can begin below the partition's start although all its records stay.
The filter copied a batch that lost no record, and the writer asserted that no batch begins before the start. A gap's marker was copied in the same way.
The model of compaction had trims, and the tests of links had gaps, but no test had both.

**Fix.** A batch or a marker is copied only if it begins at or after the start, and is otherwise written anew. Nothing stored was wrong, so a cluster in that loop heals by the upgrade alone.

**The kind.** Work in the background passes from broker to broker, so an assertion about what is stored is an outage of the whole cluster.
We read every assertion, `expect` and index that compaction, erasure, regrouping, folds, retention and deletion can reach.
Those that stored bytes could falsify are now errors, which set one partition or object aside and show in `weir status`. Clippy forbids `expect` and `unwrap` in the cleaner.
Those that remain are about a value that the same function has just built.

We did not build unwinding with a catch around each job. It would change how the whole release is compiled, and a job's locks would be poisoned for the next.

**Cost.** One batch for each such partition is compressed again.

**Tests.** `a_linked_batch_or_gap_is_compacted_though_the_partition_starts_in_its_gap`. The cleaner's model now has linked batches too. Both panic without the fix.
