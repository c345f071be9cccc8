# A broker said that it had another bucket than its peer, and had not

**How it showed.** Once the simulator failed on false alarms, 2 of 48 plain seeds did, with "it does not find what another broker writes, so they have different buckets".
In the three that were traced, two brokers had restarted within two seconds of each other.

**Cause.** A broker looks for the marker of each peer that it has heard of. That peer's next process deletes the marker, so a heartbeat that is late names one that is gone.
This is read from the code and from the order of the restarts.

**Fix.** One missing marker still stops the broker's sealing, and has it ask the others again. But the status now says just that. It blames the bucket once the others have answered, as it did before.

**Test.** `one_missing_marker_stops_the_writing_and_blames_no_bucket`.

**Cost.** None. The broker seals nothing for 3 s, as before.
