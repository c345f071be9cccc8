# A stop whose last write was slow left neither mark nor proof

**How it showed.** A broker was stopped while its file system was frozen. Afterwards two brokers of three were no majority.

**Cause.** The stop erased the mark, and then wrote the manifest that names its proof. It gave up on that write after 3 s.

**Fix.** The mark is not erased, but rewritten to name the proof in place of proving anything. So the next start finds the proof whether or not the last write landed.
To write first and give up the mark afterwards would be unsafe: a crash in between lets a copy from before the write pass by the mark, while the disk itself claims the proof. Now both must claim it, and only one can.

**Cost.** Two fields in the mark, from cluster version 4. Such a start needs the bucket, as after any clean stop.

**Test.** `a_stop_whose_last_write_never_lands_leaves_its_proof_to_be_claimed` and `test_a_stop_whose_last_write_is_slow_keeps_the_mark_or_leaves_a_proof`.
