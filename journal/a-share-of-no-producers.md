# A partition whose share of the producers was none

**How it showed.** `scripts/chaos --machines --secure --harsh --grow --evict --brokers 4 --rate 20000 --seed 953003` stored records twice, and some partitions took none for over two minutes.
The shard had 2,200 pairs of producer and partition for a bound of 400. A second run stored twice in 69 partitions, and its low partitions took under half as many records as its high ones.

**Cause.** A topic's share of the bound is divided among its partitions (`shard/ledger/eviction.rs`). The freight has 360 and its share was under 200, so many got no row, and ties always go against the low ones.
Such a partition sets aside five times nothing, so any lost answer makes a duplicate. It also loses count of an unknown producer's attempts at each eviction, and so may never take its batch.
With the default bound that takes hundreds of crowded topics on a shard. With a small log's bound of 10,000, a few are enough.

**Fix.** No partition is cut below two rows of each kind. The leader puts the numbers in the log, so no format changes. While those rows alone exceed the bound, it plans again only after a sixteenth more have come.
With it that seed's partitions took records evenly and none stalled. But twelve still stored a batch twice, all sent in the three seconds before one fault. That is taken for the limit below, so `--evict` with `--rate` still fails.

**Cost.** A shard can exceed its bound by two rows of each kind for each partition, by ten that are set aside, and by that sixteenth.

**Tests.** `a_partition_of_a_wide_topic_keeps_its_only_producer` and `an_unknown_producer_of_a_wide_topic_gets_in_while_others_flood_the_shard`.

## A retry can outlast any share

A partition sets aside five evicted rows for each that it may know, and none in a small log. Beyond that a retry is stored twice, and [bounded memory can only choose between that and refusing newcomers](forgotten-producers.md#why-an-eviction-can-still-duplicate).
No such refusal has been tried. A disaster brings it nearer: every row becomes one of an earlier leader, and those give way to the gaps of unknown producers without being set aside.
That was found by reading, after a run with a bound of 400 stored 35 batches twice that were sent in the seconds before a revival.

`a_retry_is_stored_once_however_many_producers_came_since_its_batch` is expected to fail.
