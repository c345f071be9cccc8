# A restore gave up records that regrouped objects in the copy held

**Who found it.** It was a known weakness of [regrouping](../rewriting-history-by-topic.md). The tester of aging showed it.

**How it showed.** A copy lacked one shared object, and one topic's regrouped object. All 40 topics lost records, although the copy had every record of 39.

**Cause.** The restore took whichever whole revision of the index object lacked the fewest offsets. If its catalog named the shared objects, it did not look at a later revision at all.

**Fix.** If no revision is whole, it starts from the regrouped one, and takes each missing extent from another that has it. Erasure then takes the other topics' copies out of those shared objects.
A later revision is looked for too, in a shard that has had a step of erasure or regrouping.

**Cost.** A restore from a copy makes one more listing for each recent index object that is not regrouped.

**Test.** `a_copy_loses_only_the_records_that_it_has_in_neither_a_shared_nor_a_regrouped_object`.
