# Transactions on shared logs

Exactly-once applications stopped at once on Weir. `transaction/lib.rs` says what was built, and [another entry](transactions-at-the-wire.md) has the model and the Kafka layer.
This one has the choices in the core. Only the last section was measured. The rest was reasoned about, and then checked by the model and the simulator.

## Who fences a zombie

| option | what it costs |
|---|---|
| Each partition remembers the highest epoch of every producer, as Kafka does. | A table that may never forget, beside one that does. It grows with ids times partitions, and must move with partitions. |
| The coordinator pushes a "begin" to each participant before it answers AddPartitionsToTxn. | A late "begin" reopens a finished transaction, unless the participant remembers numbers for ever. KIP-890 has no such request anyway. |
| **The participant asks the coordinator before each transaction's first write.** | One more round trip. Participants keep only what is open. |

With the last, forgetting an id refuses its producers, so expiry is safe. The one race is an answer that its own marker has overtaken, and the leader's memory is enough to see that.
The model showed that the guard must also cover a partition that leaves and comes back within one term, and that even an answer which logs nothing needs a confirmed leader.

## What a marker is

The first sketch had a command that made control batches when it was applied. Applying, read-back, salvage and the recent entries all take records from an entry's bytes, so each would have needed a second way.
Instead the leader packs real control batches into an ordinary entry, and the ledger appends one only if it ends a part. Followers read only an entry's table, so the number and the decision ride in the fingerprint's four bytes.
None of the four paths changed. It costs about 45 bytes for each partition.

## Duplicates of aborted batches

KafkaJS takes a failed batch's sequence numbers back. If the batch was stored after all, and the application aborts and sends it again, it looks like a retry. The next transaction would commit without it.
So an abort makes the producer's row forget those batches' fingerprints. Mixing the transaction's number into every fingerprint was simpler, but would store a late copy of a committed batch twice.

## Where aborts go once they are sealed

| option | why not, or why |
|---|---|
| Keep them in the ledger until retention takes their records. | Unbounded, for an application that often aborts. |
| Keep no index, and scan ahead for each marker. | No new format, but a transaction of a minute stalls a replay for a minute of that partition's data. |
| Put them in the index's rows. | The catalog's log and memory would grow with the rate of aborts. |
| **One list for each partition and range, in the data object.** | The row has only its place and its lowest offset. A partition without aborts pays 8 bytes of memory for each row, and no GET. |

A pointer has the lowest offset under it, which prunes the search. So the stable offset at each extent's end, which the sketch had, is not needed.

Wrong guess: that records in memory never need the bucket's aborts. A follower keeps sealed records, and a tail may keep those of a partition's earlier stay, whose marker another shard wrote. The simulator found the second. Both are now read cold.

## Offsets after a restore

The worst outcome is an offset that survives while its output is lost. Comparing the times of seals fails, because an idle shard's last seal is old and yet it has lost nothing.
So a group's shard keeps what its offsets were, and asks every shard for the index that it must seal. That needs no clock, and costs N² small notes for each round of seals.
The same two generations hold the ids that have committed, which is what the reports print.

A revival may lose the records of a transaction that is still open. At first the coordinator's leader aborted those when it saw the revival, but a leader elected just afterwards never saw it.
Now each entry bears a count of the cluster's losses, and the ledger aborts what is open when that rises.

## Speed

The load is `weir bench transactions`: 64 producers, 8 of 64 partitions in each transaction, KIP-890, three brokers with their logs in memory. The machine was busy with other work, so trust the processor times more than the rates.

| build | transactions a second | shard threads' time for each |
|---|---|---|
| an entry for every turn | 5,700 to 9,800 | 490 µs |
| changes and markers wait for `entry_pace`, unless one producer is alone | 5,000 to 7,200 | 370 µs |
| parts by hash, and weights without a walk | 6,800 | 340 µs |

One run of each, two minutes apart on the same busy machine:

| broker | transactions a second | p99 from write to committed read |
|---|---|---|
| Weir | 7,013 | 23 ms |
| Kafka 4.4 without fsync, after 25 s of warm-up | 704 | 263 ms |

An earlier run of Kafka, on a busier machine, had a p99 of 605 ms. Its times probably include retries, since this client waits 100 ms after an error, as Java does. A quiet machine has yet to confirm either row.

Producers without transactions pay one test of a flag for each batch, and a few tests of empty lists for each turn and fetched partition. At 0.3 of peak, functions of transactions had under 0.3% of the brokers' samples.
That leaves out what was inlined. No build without them was timed.

Each transaction waits for three commits: the enlistment, the records and the decision. Two are possible, and were not tried: append the records while the coordinator is asked, and hold only the acknowledgement.
A zombie's records would then reach the log before they are aborted, and a retry at a new leader would have to know that its first copy was never enlisted.
The profile is flat. The kernel has 27% of the shard threads, the transactions' own code 13%, and the allocator 10%.

## What is missing

- In the classic protocol, a commit of offsets that is two transactions late dooms the open one. That is safe, but may end its producer.
- No group can yet allow rewinds, so a backward offset is refused in every group.
- The fallback is cautious. It takes up to three seals to drop, so a restore of a cluster that lost nothing can still repeat minutes of input. Comparing all the checkpoints during the restore could tell which transactions are whole.
- After a restore, a part whose marker was lost is aborted if its id has since had more than eight separate runs of commits. The group's fallback covers that, unless the marker was over half a second late.
- A revived coordinator aborts what it knows as open, even if another shard shows that it was committed.
- An application that takes a new id for every transaction reaches its user's share, since ids stay for seven days. Forgetting the idlest would be safe, but would fence a producer that is only quiet.
- `weir group rewind` does not exist, so a revival's report names two commands.
