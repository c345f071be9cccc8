# A stalled disk hid new topics from producers

**Found by** the independent tester of disks.

**How it showed.** A third of new kafka-python producers never found a topic that was created after one broker's disk had stalled.

**Cause.** That broker's catalog stood still, and the client asks no other broker while its own answers.

**Fix.** A stalled broker that lags behind a peer's catalog hangs up on a client that keeps asking for metadata, as one that is cut off does.

**Test.** `test_every_producer_finds_a_topic_that_is_newer_than_a_stalled_disk`.

**Cost.** Its clients reconnect.
