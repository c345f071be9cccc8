# librdkafka deadlocks as it drops a broker

**How it showed.** In `test_a_copy_stays_exact_while_brokers_are_killed_paused_and_cut_off`, the consumer that follows the copy got no more records after three kills, and then hung in `close`. The data was whole.

**Cause.** A fault in librdkafka 2.16.0, in which two threads take two locks in opposite orders. No stack was kept from the test, but consumers with its settings got stuck in the same way, and gdb showed these:

| thread | holds | waits for |
|---|---|---|
| the main one, in `rd_kafka_toppar_handle_OffsetForLeaderEpoch` | the partition's lock | the client's lock, in `rd_kafka_metadata_refresh_topics` |
| a broker's, in `rd_kafka_broker_fail` | the client's lock | the partition's lock, in `rd_kafka_toppar_forget_leader` |

One event starts both: the client drops a broker for which an OffsetForLeaderEpoch is waiting. That request waits if a partition's new leader fails before the client has reached it.
A broker that was down a moment ago is not called for up to ten seconds, so the request can wait that long. The client drops a broker for two reasons:

- It has found every broker down, and goes back to its bootstrap servers. From 2.16.0 on, it then drops them all. Kills in turn are enough, since a broker counts as down until it is called again.
- The broker has left Metadata, as a frozen one does.

**Measured,** on crowded cores. On Weir, a broker was killed or paused for 2 s about every 5 s, with no wait for the consumers to catch up.

| cluster and faults | `metadata.recovery.strategy` | consumers that deadlocked |
|---|---|---|
| Weir, 62 kills | the default | 14 of 64 |
| Weir, 61 kills | `none` | 0 of 64 |
| Weir, two runs of kills and pauses, 600 s in all | `none` | 1 of 128, as a paused broker left Metadata |
| Apache Kafka, once: a follower is frozen, the leader of 48 partitions hands them to it, and every broker is killed | the default | 5 of 32, with the same stacks |
| the same | `none` | 0 of 32 |

In three of those four runs on Weir, a consumer was closed once a partition had been silent for 25 s, and counted as deadlocked if that hung. So some met fewer faults than others.
The fourth let them run: of 15 such silences, 14 ended within 54 s, and the other was the deadlock.

**Wrong guesses.** We suspected Weir's hang-ups after a third vain FindCoordinator and for a silent leader, and a fetch that is never woken. None has a part in it.

**What a broker could do.** These were reasoned about, and not measured.

| option | why not |
|---|---|
| Leave OffsetForLeaderEpoch out of ApiVersions. | The client queues the request all the same, and looks at versions only once it has connected. |
| Keep a frozen broker in Metadata. | That leaves the commoner case, and the client's requests would stay at the frozen broker until they time out. |
| Hide leader epochs from librdkafka. | It would never send the request, and so could not tell its application that a disaster had taken records which it had read. |

**Fix.** None in Weir. The page of clients has it. In tests, consumers that outlive one broker after another set `metadata.recovery.strategy=none`, and their faults and checks are unchanged.
Those of `chaos/batches` do not, because all its machines are replaced. Producers keep the default.
