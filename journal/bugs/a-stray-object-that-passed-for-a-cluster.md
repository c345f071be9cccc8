# A stray object passed for a cluster

**How it showed.** The independent tester of the operator's tools left a file under `archive/`. `weir found --if-unused` said that the bucket had a cluster. Once the file was gone, `weir found` said for ever that the empty disk belonged to one.

**Cause.** Any object counted as a cluster, and the disk noted that its founding was done.

**Fix.** Only a segment of an archive counts as a cluster. Anything else fails the command, which names the object and notes nothing as done. A disk that already has the wrong note must still be emptied.

**Test.** `test_a_stray_object_is_not_taken_for_a_cluster`.
