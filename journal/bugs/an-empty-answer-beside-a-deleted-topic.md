# A fetch got "no error, no records" beside a topic that was deleted meanwhile

**Found by** the independent tester of the promises.

**How it showed.** A fetch had one topic's records, and waited for another's from the bucket. The first topic was deleted. The response had no records at all, and no error for the second, which brod takes for a gap.

**Cause.** [Looking the names up again](a-fetch-that-followed-a-rename.md) took the records back after the empty answer had been allowed for their sake.

**Fix.** Names and rights are looked up again before anything is decided from the records.

**Test.** `records_that_are_taken_back_do_not_excuse_an_empty_answer_beside_them`

**Cost.** Nothing.
