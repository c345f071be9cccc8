# Repeated deletions that the table missed

The [table of unanswered deletions](deletions-that-may-be-repeated.md) did not know a repeat in these cases. All the fixes are of cluster version 4.

## After shards were added

**How it showed.** Twelve groups were deleted, and the answer was not heard. A shard was added, and the groups committed again. The repeat took the offsets of some of them.

**Cause.** A shard's split kept only the names of the groups that it had. The others passed to the new shard, whose table was empty.

**Fix.** A split also keeps the names in the table, whose hashes are now the upper half of each subject. It never takes back one that has been passed on.

**Tests.** `test_a_repeated_group_deletion_spares_later_commits_after_shards_were_added` and `a_name_stays_while_its_deletion_may_be_repeated_unless_it_has_left_already`.

**Cost.** Four bytes for each such name, until the next split.

## After a topic was created or replaced

**How it showed.** An OffsetDelete named two topics. Before its repeat one was replaced, or the one that was missing was created. The repeat took a later commit.

**Cause.** The subject was a hash of the ids that the names had stood for.

**Fix.** It is a hash of the names and partitions that the request has. That costs nothing.

**Test.** `test_a_repeated_deletion_of_offsets_spares_later_commits_though_its_topics_have_changed`.

## In a request of over 4,096 partitions

**How it showed.** An OffsetDelete named 4,097 partitions. Its repeat listed them in another order, or came after a missing topic had been created. It took a later commit.

**Cause.** Such a request is made in parts, and a part that finds nothing is not noted. The parts were cut from the partitions that existed, in the request's order, so one could pass from a part that was noted to one that was not.

**Fix.** The parts are cut from all that the request names, in order of name.

**Test.** `test_a_repeated_deletion_of_more_offsets_than_one_entry_takes_spares_later_commits`.

**Cost.** A sort. As before, whoever does mean such a deletion again may be refused once for each part.

## With a wrong clock

**How it showed.** In review. A full table gave up a deletion that was two minutes older than the new one, by the clocks of their two brokers.

**Cause.** It trusted the time of day. So a clock that was wrong by minutes let a flood push out a fresh deletion, and those from a clock far ahead could fill the table for good.

**Fix.** A full table only refuses. Once it is a quarter full, the log's leader takes out the deletions that it has itself seen there for two minutes, by its steady clock.

**Tests.** `no_flood_pushes_out_a_deletion_that_may_be_repeated_or_takes_every_place`, `a_crowded_table_loses_those_that_have_been_there_for_two_minutes_whatever_their_dates`,
`a_new_leader_sweeps_a_crowded_table_of_what_it_has_itself_seen_for_two_minutes` and `a_coordinator_makes_room_for_deletions_if_no_broker_says_that_any_was_answered`.

**Cost.** If brokers die with a table full of their answers, it has room again after two to four minutes under one leader, where it took two.
