# Retries were stored twice if a stand-in's donor ended in a hole

**How it showed.** A copy of the bucket lacked an object, and every later checkpoint. It had the checkpoint of that very seal. A producer with a batch in that object had its retries of later batches stored again, though they were kept (I2).

**Cause.** The stand-in took the lost batch back out of the donor's row, and went on to [recall](a-retry-after-a-stand-in.md) the next. That began just where the donor ended, so nothing showed a hole.
The producer seemed to have skipped a batch, and was marked as one whose sends overlap. No batch of such a producer is taken for a retry.

**Fix.** If any producer's last batch is lost, the donor's rows are kept only for their retries, as they are at any other hole.

**Test.** `only_lost_batches_are_stored_again_wherever_the_donor_ends_among_the_holes` tries every set of holes among eight batches, with every donor.

**Cost.** None. The resumption does the same to every row.
