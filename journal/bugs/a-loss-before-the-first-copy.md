# A link passed over a loss in a partition whose copy was empty

**Found by** the independent tester of links.

**How it showed.** An empty topic was linked. While the link was down, the source took 100 records and deleted 50, of which a group had read 10. The partition went on, although one with a single copied record would have stopped.

**Cause.** A link keeps no state, so an empty copy looked like a first one, which begins wherever the source does.

**Fix.** The link creates the copy with the setting `weir.link.whole`, a bitmap of the partitions that began at offset 0. None of those may begin higher. The setting is not listed, and goes at a promotion.

**Options that were not taken.** To stop whenever a group is below the start would refuse every first copy beside a stale group. If only the process that created the copy knew that it is a first one, the status and other links would call it stopped for a moment. `weir.link.source` has no room, and links of the last release compare it whole.
The first fix listed the trimmed partitions in 64 bytes. An independent tester showed that a dozen gaps overflowed that, and that it stopped a partition which was added to a recreated topic at a Weir, since that begins higher.

**Cost.** Creating a copy takes one more ListOffsets. A topic that was linked before cluster version 8 keeps the old rule. So does a partition that was added later, did not answer just then, or is beyond the first 2,048.

**Tests.** `test_a_partition_that_was_empty_stops_if_the_source_deletes_uncopied_records`, and `test_a_partition_that_was_trimmed_before_it_was_linked_is_copied_beside_a_stale_group` for the other side.
