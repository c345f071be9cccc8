# A late write of an earlier cluster landed in the next one's archive

**This is still open.**

**How it showed.** It was found by reading, and then by a test that puts an earlier cluster's segment into a new one's archive, as a late PUT would. `weir restore` then said that the segments before it were missing.
By reading, the cluster also stops archiving when it reaches that number, and a late DELETE leaves a hole until the next snapshot. It takes a prefix that is emptied by hand and founded again while such a request is on its way.

**Cause.** Objects of records name their cluster in their keys, but the archive's segments and snapshots do not.

**What was weighed.** The first and the last were built, and neither was kept.

| option | against |
|---|---|
| Put the cluster's id into the keys. | It is the cure. But the first segment must keep its key, since that is the claim to the prefix. So every reader must begin there, and existing archives need the old layout for good. |
| Number each cluster's segments from a point that its id gives. | The stranger's segment is still listed, and may be the newest. |
| Pass over a stranger's segment when reading. | The cluster cannot fill that number, and no cluster may delete another's objects. It does nothing for a DELETE. |

**What was tried.** A restore passed over another cluster's segments beyond the archive's end. In a unit test it then succeeded, but the restored cluster stopped archiving at that number for good, and said that the bucket was the other cluster's.
The search for running brokers also goes by the newest segment, so it would ask the wrong cluster. A refusal that the operator can mend at once is better, so it was not kept.

Nor can the cluster delete the stranger's segment and fill that number. That DELETE could land late too, and take its own.

**Tried again,** with the id in the keys. If a cluster was founded at version 4, every key of its archive but the first segment's ended with its id, and a reader without a catalog learned that from the first segment.
The test below passed. But 828444b4 called version 4 released, so its buckets and its binary may be in use, and the change broke with both:

| | what happened |
|---|---|
| The new build reads a bucket that 828444b4 founded. | It looks for keys with an id. `weir verify` found no records, and said to move the cluster's own newest segment out of the prefix. Brokers did not start. |
| 828444b4 reads a bucket that the new build founded. | It passes over keys that are not numbers, and sees only the founding. `weir verify` checked 0 records and said that nothing was wrong. A restore gave an empty cluster, which after `weir resume` **deleted the records as orphans**. |

A field in the founding that says which keys it uses would mend the first. It does nothing for the second, since 828444b4 skips a field that it does not know: with one added to the first segment by hand, the records were deleted all the same.
By reading, a broker that was rolled back would also drop that field from its checkpoints, and so forget which keys are its cluster's. Either fault is worse than this bug, in which a restore names the object to remove.

So new keys need a founding that every earlier build refuses to read, in the bucket and on disk. A new cluster version gives that. An encoding that is made to fail in version 4's earlier builds might, and was not built.
Clusters that were founded before it would keep their keys, and this bug.

**What was fixed.** A plain restore and `weir verify` now name the stranger's segment, and say to move it away. They used to ask for segments that never existed. That costs two reads when one is missing.
`a_late_object_of_another_cluster_is_named_and_nothing_of_it_is_restored` holds it.

**Test.** `test_a_late_put_of_the_cluster_that_had_the_prefix_before_does_not_stop_a_restore`, which is expected to fail.
