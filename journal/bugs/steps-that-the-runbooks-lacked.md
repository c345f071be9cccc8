# Steps that the runbooks lacked

**Found by** the independent tester who ran a cluster by the manual for a week.

**After a restore, Karapace 3.13.1 never became ready.** It waits for the record before its topic's end, and is the topic's only writer. [The marker at the end of a hole](a-marker-at-the-end-of-a-hole.md) moves only librdkafka's position, so the claim that it lets a schema registry start held only for one that looks at that.
No broker can give it that record without making one up, so the runbook has the operator write one that Karapace ignores. The tester ran that step with the real registry. `test_the_runbooks_record_lets_a_schema_registry_reach_the_end_after_a_restore` runs it against Karapace's rule.

**To renew the guide's certificate locked every new connection out.** Its clients trust that very file, so they must first trust both. The tester found that to work. No test runs that step.

The manual also names Streams' reset tool and Connect's offsets among what needs a group that allows rewinds, and `weir group describe` no longer prints an assignor without a name.
