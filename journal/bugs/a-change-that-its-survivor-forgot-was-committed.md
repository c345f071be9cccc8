# A catalog's revival dropped a change that its survivor had confirmed

**Who found it.** The independent tester of the operator's tools.

**How it showed.** With the bucket down, a topic's retention was lengthened. All brokers were killed 0.2 s after the answer, and two disks were lost. The catalog was revived from the broker that had committed the change. The old retention was back, and deleted the records.

**Cause.** A revival keeps what its survivor knows to be committed. After a crash, that is what the commit hint on its disk says. The hint is written up to four heartbeats late, and the disk then keeps it for its next real write.

**Fix.** A broker that applies a client's change writes the hint at once, with a `Flush`. No format changes, and the survivor is chosen as before. The dry run now says how many of the survivor's last entries it gives up.

**Cost.** One more small write on every broker for each turn in which it applies a client's change. Nothing waits for it.

**What is left.** A survivor may crash or be cut off after it has stored the entry, and before it has heard of the commit and written that down. Two cures were weighed, and neither was built.

- The revival could apply the uncertain entries. But a leader that the survivor never heard of may have replaced them. A creation could then take the id of another topic that has records, a seal or a hand-over could contradict the shards, and a deletion or a shorter retention that never took effect could delete records. A shard keeps its uncertain records beyond a hole, and the catalog has no such place.
- The answer could wait until every broker has the hint on disk. That needs a new field in the heartbeat, lets one slow disk delay every change, and does nothing for a broker that is cut off.

**Tests.** `test_a_revival_keeps_a_change_that_its_survivor_confirmed_just_before_a_crash` failed without the fix, at a leader and at a follower. `test_a_revival_keeps_a_change_that_was_confirmed_after_its_survivor_stored_it_and_crashed` is expected to fail.
