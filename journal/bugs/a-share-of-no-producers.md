# A partition whose share of the producers was none

**How it showed.** `scripts/chaos --machines --secure --harsh --grow --evict --brokers 4 --rate 20000 --seed 953003` stored records twice, and some partitions took none for over two minutes.
The shard had 2,200 pairs of producer and partition for a bound of 400. A second run stored twice in 69 partitions, and its low partitions took under half as many records as its high ones.

**Cause.** A topic's share of the bound is divided among its partitions (`shard/ledger/eviction.rs`). The freight has 360 and its share was under 200, so many got no row, and ties always go against the low ones.
Such a partition sets aside five times nothing, so any lost answer makes a duplicate. It also loses count of an unknown producer's attempts at each eviction, and so may never take its batch.
With the default bound that takes hundreds of crowded topics on a shard. With a small log's bound of 10,000, a few are enough.

**Fix.** No partition is cut below two rows of each kind. The leader puts the numbers in the log, so no format changes. If those rows keep the shard over its bound, and a plan finds nothing to evict, it plans again only after a sixteenth more have come.
With it that seed's partitions took records evenly and none stalled. But twelve still stored a batch twice, all sent in the three seconds before one fault. That is the limit below, so `--evict` with `--rate` still fails.

**Cost.** A shard can exceed its bound by two rows of each kind for each partition, by ten that are set aside, and by that sixteenth.
Its checkpoints grow with them, so a log needs some hundreds of bytes more for each partition. While it stays over the bound and new producers never pause, each eviction follows the last at once.

**Tests.** `a_partition_of_a_wide_topic_keeps_its_only_producer` and `an_unknown_producer_of_a_wide_topic_gets_in_while_others_flood_the_shard`.

## A retry can outlast any share

A partition sets aside five evicted rows for each that it may know, and none in a small log. Beyond that a retry is stored twice, and [bounded memory can only choose between that and refusing newcomers](../forgotten-producers.md#why-an-eviction-can-still-duplicate).

That seed was run again with a build that noted each row that an eviction dropped. Before its revival thirteen batches were stored twice, twelve of them sent in the three seconds before a one-way cut and a loss of power.
Each partition could know two producers and set ten rows aside. In all thirteen, the row that ended with the batch was pushed out of those ten, 5 to 16 s after it was sent.

`a_retry_is_stored_once_however_many_producers_came_since_its_batch` is expected to fail.

**Two refusals were built, and both failed.** A partition noted the highest id and the newest record's time among the rows that it forgot, and for ten minutes refused retriably what might be a retry of those.
Each passed that test, and each stopped producers that had had an answer to every batch.

| it refused an unknown producer's batch | how that failed |
|---|---|
| if its id was no higher | Java's sends expired after 120 s, in `test_a_producer_carries_on_after_it_was_evicted`. |
| if its records were also no newer | An evicted producer with old records was still refused at its fiftieth attempt. `test_a_fleet_that_is_many_times_the_bound_carries_on`, which takes 11 s, had not ended after 150. |

**No refusal can keep P3.** That promises an evicted producer which has had every answer that its next batch is taken after a retry or two, and P8 that this goes on without the bucket.
Let many producers each store batch 0, and some of them batch 1 too, whose answers are lost. Let all that be sealed and truncated, and the bucket go down.
There are more such sets of producers than a bounded broker has states, so two of them leave the same state, and some producer is in only one. It now sends batch 1, three times.
In one history that must be stored, and in the other it must not. To refuse in both breaks that promise, and so does making newcomers wait for room, since an evicted producer is a newcomer.

## After a disaster, half the bound was enough

**Cause.** Every row becomes one of an earlier leader, and each producer that comes back adds a gap until it is let in. Both kinds shared one bound, the gaps came first, and the rows that gave way were not set aside.
So a shard that never exceeded its bound could forget a batch that was kept, and store its retry. That same run stored thirteen more batches twice, all sent in the three seconds before its disaster. The row of each was dropped from those of earlier leaders, 11 to 13 s later.

**Fix.** Temporary rows may take the room that known ones leave. A producer that comes back has a gap or is known, and never both, so a whole bound of them fits beside their old rows.
The leader puts the numbers in the log, so that holds at every version and in any log. Rows of earlier leaders that still give way are set aside in the room that evicted ones leave, and keep their place beyond a revival's hole.

At first they pushed out the oldest evicted rows, a whole generation at a time. So a few changes of leader in a crowded shard stored retries twice that had been known before. They are now the first to go.
If a partition has no evicted rows yet, the next ones may join such a generation and go with it. That moves where generations end, and a row is still sure of about eleven twelfths of the room.

That seed still fails, but in two runs it stored no batch twice across a disaster. The first stored three twice before any hole, which were not traced. The second noted each row that was dropped, and stored five twice.
All five were one producer's, in flight at a loss of power. Ten seconds after each was stored, later evictions pushed its row out of the ten that its partition sets aside, and the retry came within two more. That is the limit above.

**Tests.** `a_retry_after_a_disaster_is_stored_once_though_the_other_producers_come_back_first`, `a_retry_after_a_disaster_is_stored_once_if_the_leader_had_changed_and_its_row_gives_way`, `rows_of_earlier_leaders_that_give_way_take_no_more_room_and_the_newest_stay` and `a_row_of_an_earlier_leader_pushes_out_none_that_was_evicted`.

**Cost.** To set them aside changes how an eviction is applied, so it needs cluster version 4. No format changes. Known and temporary rows together are still at most twice the bound.
A shard with few producers can come nearer to that: with 2,500 and ten restarts, the checkpoint of a 16 MiB log grew to 739 KiB, where it had been 475.
By reckoning, a shard can set aside up to twice as many rows as before, if some partitions hold evicted ones and others those of earlier leaders. In random histories of up to 16 partitions the most rose by under 3%. Each such eviction adds generations, in which an unknown producer's batch is looked for.

**Still open.** A small log sets nothing aside, nor does any before version 4. If its leader changed within ten minutes before the disaster, a producer can have three rows, and there is room for two.
`a_retry_after_a_change_of_leader_and_a_disaster_is_stored_once_in_a_small_log` is expected to fail.
Nor has a partition room for them while it is full of evicted rows, even if all of those are older. The first form of the fix made room, and cost evicted producers their rows, as told above.
`a_retry_after_a_change_of_leader_and_a_disaster_is_stored_once_though_many_were_evicted` is expected to fail.

### Dropping the oldest rows first was built, and stores other retries twice

Set-aside rows gave way one by one, by the offset of their last batch, whichever kind they were. No format changed. Each of three forms cured that test.
But a full room can take a row only by dropping another, and a batch that is older can still be retried. So each form stored retries twice that are known today, and none was kept.

The table compares them with today's rule. The third column is for a bound of 16, with 74 evicted producers whose retries are known today.
The last two are for 60 random histories with a bound of 64 and no disaster, in which today's rule knew a stored batch at 617,702 probes.

| form | the shard's other unit tests | evicted producers that lost their row | probes lost | probes gained |
|---|---|---|---|---|
| in the room that is in use | `a_row_of_an_earlier_leader_pushes_out_none_that_was_evicted` fails | 25, to three changes of leader | 15,448 | 33,572 |
| in the whole room of the known producers | pass | 25, to three changes of leader | 13,392 | 34,339 |
| likewise, but a row whose producer is still known takes only free room | pass | 12, to a change of leader and a disaster | 4,208 | 23,594 |

With up to one disaster in each history, they lost 23,509, 20,167 and 8,110 of 637,369, and gained 43,715, 44,760 and 30,013.
So by count each knows more batches than it forgets, and what it forgets is older. But the first two cost evicted producers their rows with no disaster at all, while the bug needs one. The third loses fewer, and adds a rule to the one that it was to replace.
All three look at every set-aside row of a partition whenever its room overflows, which generations are there to avoid. That cost was not measured, and no cluster ran them.

`changes_of_leader_and_a_disaster_cost_no_evicted_producer_its_row_though_the_room_is_full` passes today, and fails with each form.
