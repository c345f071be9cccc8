# A missing marker that its broker cannot write again stops the others' sealing

**How it showed.** `weir-sim run --from 55000111 --seeds 1 --growing --wild bucketless` failed. Another build may take another course from that seed.
A cluster was restored while the old one's brokers still ran. Brokers 1 and 3 restarted, and broker 2 then lost its way to the bucket for good.
To the end of the run, 1 and 3 said "it does not find what another broker has written, and is asking the others again". The logs filled, and took no more records.

**Cause, by reading.** A broker seals only once it has found the marker of every other that is confirmed (I13). One whose marker has gone writes it again when anything is amiss.
One that has lost the bucket cannot, and stays confirmed. So whoever did not find that marker earlier waits for as long as that broker runs.
The trace does not show who deleted the marker. Most likely it was the old cluster's broker of the same id, which takes it for its own earlier process's: the key names no generation.

**Still open.** No cure was tried. To pass over a broker that is out of reach would weaken I13, since that broker may have another bucket, and reach it again. To put the generation in the key would change what is stored and sent.

**Test.** `the_missing_marker_of_a_broker_that_has_lost_the_bucket_stops_no_other` is expected to fail.
