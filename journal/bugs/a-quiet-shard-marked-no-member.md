# A shard without recent transactions marked no member after a revival

**Who found it.** The tester of [the fix for members past lost output](a-member-past-lost-output.md), with Spring.

**How it showed.** A revival fenced a copier's producer. Spring dropped what it had polled, made a new producer, and committed the next poll's offsets. The dropped input was never copied, although the revival lost nothing.

**Cause.** A shard logged a disaster at once only if it had to do with transactions. The group's shard forgets them after about three seals. It then logged the disaster only with the next transaction, too late to tell old members from new, and marked none.

**Fix.** Every shard logs each disaster as soon as its catalog shows it, and marks all its members. That deletes three conditions and a flag. The entry exists only at cluster version 6.

**Cost.** One entry in each shard after a revival, also without transactions. Plain consumers do not notice the mark. An idle copier has one more transaction aborted.

**Test.** `test_a_copier_that_drops_its_poll_when_fenced_skips_nothing_after_a_revival_that_loses_nothing`, in which librdkafka does as Spring does. Its second variant holds the earlier fix, for a shard that has a transactional id.
