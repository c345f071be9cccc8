# A move paused its partition for long over a slow bucket

**How it showed.** The independent tester of the record saw a move pause its partition for far more than the promised 2 s, and the tester of clients saw gaps of 11 to 13 s.

**Cause.** An earlier fix made every seal wait for four of the bucket's answers in a row. A frozen partition waited for all four, and then for the hand-over to be archived. So that moves would end at all, a second freeze could last 20 s.

**Fix.** The pause now waits for one answer, that of the upload. The source hands over once the catalog has recorded its seal, and the target keeps that seal until it is archived ([the design](a-move-caught-by-an-outage.md)).
To hand over without the seal was rejected: the loss of the source and the catalog would leave a gap below records that exist.

**Cost.** It needs cluster version 6. Before that, and for a move by hand that [forms a chain](a-shard-between-two-moves.md), the pause is as long as it was. A partition with [many producers](a-hand-over-given-back-in-part.md) still waits until its hand-over is archived.
A bucket that answers no PUT within 2 s cannot have both a pause of 2 s and a move that ends. After two freezes that were too short, the third lasts for that one PUT, and 5 s at most.

**Test.** `test_a_move_over_a_slow_bucket_pauses_its_partition_for_two_seconds_at_most`, at 900 ms for each request.
