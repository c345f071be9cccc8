# A restore from a copy leaves holes among the records that it keeps

**How it showed.** Under load, the check of the promises found gaps of a few batches in partitions that had been restored with `--skip-missing`. The restore had named each of them.
The [frozen list](../../tests/PROMISES.md) has offsets dense (A3), but for one hole of 2³² after the last record that a disaster leaves (L5). It takes no new limit, so this breaks it.

**Cause.** It is the price of [keeping the records after a missing object](an-object-that-one-partition-lacked.md). They keep their offsets, and nothing is left to lie at those before them.
Consumers step over the hole with no error. If a producer sends the lost records again, they lie after its later ones.

**Still open.** With a record missing between two that are there, each way on gives something up:

| the restore | gives up |
|---|---|
| ends the partition before the object, as it used to | sealed records that had arrived, for good (C1) |
| moves the later records down | offsets that were read, and now hold other records (A4, A5) |
| keeps the object in the index | every reader, which waits there for good |
| leaves a hole, and names it | dense offsets |

The first and third were built, and that entry has how they did. The hole is the least harm, so it stays. A restore without `--skip-missing` leaves none.

**Test.** `test_the_records_that_a_restore_from_a_copy_keeps_have_dense_offsets` is expected to fail.
