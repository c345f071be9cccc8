# Testing the whole on real processes

Each crate had its own tests, but the binary had hardly been run. `tests/cluster_faults`, `tests/history` and
`tests/operating` drive `weir dev` with librdkafka, using only what an operator has: signals, files, the commands
and the admin ports. The 91 tests took 83 s on 12 workers, and 329 s held to two cores.

## How they check

- `traffic.py` notes the offset of every acknowledgement, and a read must give exactly that account. Its producer
  never gives up on a retriable error, so "nothing lost, nothing duplicated, only retriable errors" is one equality.
  `raw_kafka.py` sees the codes that a real client hides.
- To stop a leader between upload and record we thought of bucket latency, which is a race. Instead five brokers
  give one shard whose majority is not the catalog's. With the catalog's majority killed, the upload lands and cannot
  be recorded, for as long as we like. `weir verify` shows it as pending, and afterwards names it an orphan.
- The disk tests never seal, or the bucket would hide what the logs lost.

## Bugs found

1. **A survivor took over a restored cluster.** One broker came back with its disk from before the restore. A restore
   keeps the cluster's id, so the peers let it in, and to Raft it was a member with a higher term. It was elected, and
   the catalog of all three brokers went back to the old generation: read-only, fenced, and beyond `weir resume`. We
   had thought of survivors only as a cluster *beside* the new one, which the archive fences. Greetings now carry the
   generation (`peers/lineage.rs`). We do not wipe such a disk, since it may hold the only copy of unsealed records.
2. `weir dev` on lost disks says "add --restore", and had by then left files that made `--restore` refuse.
3. `weir verify --dir` failed whenever that `weir dev` was running.
4. Wrong credentials or a missing bucket showed in `weir status`, but not in the log. Now every trouble is logged.
5. `weir found` accepted a bucket that ignores create-only PUTs. The cluster would then never have sealed.
6. `tuning.chore_interval` did not reach the search for orphans.
7. Three messages misled: a shard was `shard-0.0` where commands want `0`; a lost catalog was to be "revived", which
   needs the catalog; a missing `bucket.name` was not named.

No test lost, duplicated or altered an acknowledged record.

## Tests that were wrong

- The full-log test waited for a 75-byte probe to be refused, and it never was. We take it that the probe fitted in
  the room that was too small for the producer's 1 MB batches. A probe of 500 KB is refused.
- The rollback test asked the wiped broker whether the shard had a leader, and it knew of no shard. It now asks all.
- The first replay test downloaded 54 MB to each broker, too little to overrun any limit. It now downloads 1 GB to one.

## They can fail

| planted bug | what showed it |
|---|---|
| duplicates are appended | killing the leader under an idempotent producer: 3 extra records in a partition |
| objects' checksums are not checked | the damaged object, and corrupt GETs: the client's own CRC fails |
| a mute replica vouches for itself | the rollback trap, and the vouching test: a produce is acknowledged |
| `cold.memory` is ignored | the replay: memory grows by 436 MB |
| the generation is ignored | the disk from before the restore: the awaited alarm never comes |
| records may take the whole quota | the full log with leader changes: not finished at 40 s |

## Measured, once each, on a busy machine

- A backlog of 333 MB, made at 27 MB/s, was gone 2.3 s after the bucket returned (50 ms latency): 167 MB/s, or 6
  times ingest. 1.9 s of that passed before the first range was sealed; a failing PUT pauses for up to 2 s.
- 576,000 one-record batches in a full log grew a broker by 26 MB.
- 200 groups replayed 78 MB/s through 32 MB of `cold.memory`; the slowest kept 99% of its pace. The process grew by
  84 MB. The excess was traced later: see `cold-reads.md`.

## Seen, and mended later

- A batch larger than 88% of its shard's quota is refused as "log full" for ever, and no trouble says why. It took
  12 shards in 16 MiB to get there. It is now refused at once, as too large.
- After `log.capacity` was lowered from 256 to 64 MiB on a log that held 100 MB, two disks still took 71 MB.
  The log now shrinks without waiting for writes.
- Brokers that are all told to stop hand their shards to one another, six terms in 30 ms, until they exit.
  One that is stopping no longer takes over.

## An offset that seemed to be reused

`test_full_logs_survive_a_lost_disk_and_a_loss_of_power` once ended with failures in the producer's account, which did not print them. 338 repeats passed, and so did 49 kills of a broker under a nearly full log.
So we went through what can put an entry there.

| cause | verdict |
|---|---|
| a fatal error of librdkafka, such as 45 for its oldest batch | No. `poll` and `flush` raise those, and neither did. |
| a batch that is too large for the log | No. The bound comes from `log.capacity`, which a full or wiped disk does not change, and was over a hundred times the batch. |
| an unknown topic | No. librdkafka waits 30 s before it believes that, and the run took 12. |
| a batch in flight across a new producer epoch | Not excluded. It needs a 45 first, which the 49 kills never drew. |
| an offset given twice | Not excluded by the account. But in the brokers' logs each leader that is shown begins beyond its predecessor, and all three voters rejoin with equal logs. |
| an acknowledgement with no offset | **Yes, it can.** |

If a batch fails retriably and the next succeeds, librdkafka reports the first as delivered, with no offset. The account filed such records under `None`, and called the second one reused.
A proxy that turns one answer into error 6 gives that failure every time. In the test it takes a batch that was stored and not answered, which a kill makes, and whose successor reaches the new leader
first, [which librdkafka does now and then](gaps-after-a-refusal.md). That this is what happened is an inference. The account now looks those records up, and demands each exactly once.
