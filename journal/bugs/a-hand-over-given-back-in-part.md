# A hand-over was given back without most of its producers

**Who found it.** The author of [the fix that lets a move's target open at once](a-move-caught-by-an-outage.md), by reading. Its independent tester noted that nothing tested it.

**How it showed.** Only in a test of the catalog. A revived catalog took a hand-over back with 64 producers at most. By reading, the others' retries could be stored twice if the target's log was then lost before its next seal.

**Cause.** All chunks of producers but the last go ahead of the hand-over, and a revived catalog may have lost them. The target gives back only the last.

**Fix.** A hand-over that follows such chunks opens its target only once it is archived, and so are they by then. If the catalog loses it sooner, the target denies the move, and the source goes on with all its producers.

**Cost.** For a partition with more than 64 producers, part of the earlier fix is undone. Its pause includes the archiving of the hand-over. If the bucket or the catalog fails in that moment, it is down until that is back.
A cure without that cost needs the target to keep the chunks and give them back too. That was not built.

**Tests.** `no_hand_over_is_given_back_without_some_of_its_producers` failed before. `a_move_with_many_producers_ends_while_the_bucket_is_down` shows the cost, and is expected to fail.
