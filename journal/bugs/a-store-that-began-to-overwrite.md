# A store that began to overwrite

**Found by** the tester of other stores. Ceph's gateway 16.2.15 ignores `If-None-Match` once a bucket's versioning is on. A running cluster then had no fence, and said that all was well. Sealing stopped only at the catalog's next election, perhaps weeks after the change.

**Cause.** A property of the store was tested once for each leader, as if it could not change.

| option, weighed by reading | result |
|---|---|
| Ask the bucket whether it has versioning. | Amazon's is safe with versioning, and a proxy or an upgrade can end create-only PUTs too. |
| Probe before every segment. | It adds a request to every seal's wait, which is 2 s over a slow bucket. |
| Probe every 30 s, and only warn. | Two leaders could go on filling one segment. |
| Probe every 30 s beside archiving, and stop archiving if it overwrites. | Chosen. The cluster is then in the state in which a new leader would be, and it recovers by itself. |

The probe has no deadline, and any other failure of it changes nothing, so a slow bucket or an outage raises no such alarm. It costs at most 2,880 refused PUTs a day.
The first version also probed in an idle cluster, which three tests forbid. Such a cluster needs no fence, so the probe now waits for the next write.
While the store overwrites, the probe is repeated every 10 s, and no longer twice a second, since each may be kept as a version. The fence is still missing for the first 30 s.

**What it uncovered.** The probes shifted the simulated bucket's random latencies, and the test that deletion keeps up at 2 s for each request failed: the bucket held 240 s of objects, which is the limit.
Without probes, six seeds gave 192 to 276 s, so the test had passed by luck. Deletion waited up to 148 s for the lock that it shares with the search for orphans.
The first guess was that the search read the index for that long, but bounding that changed no number. It held the lock while it deleted, and every key that deletion had taken since the listing counts as an orphan.
It now frees the lock first, and the same six seeds give 112 to 120 s.

**Test.** `test_a_bucket_that_begins_to_ignore_create_only_is_named_and_not_sealed_to`, also at a steady 2 s.
