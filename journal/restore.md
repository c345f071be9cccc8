# Restoring from the bucket without reusing an offset

**Problem.** The lost cluster was ahead of its archive, and clients saw what it handed out. Nothing may be handed out
twice, after any number of disasters. All of this was reasoned out and then tested; nothing here is a measurement.

Each kind of number either has a bound on how far it runs ahead of the archive, or waits for it:

| number | choice | the other option |
|---|---|---|
| offsets | `Resume` makes a hole of 2³² after each sealed end. Shards see it, and become writable, only once it is archived. | Making it in the restore itself: a read-only cluster would show a latest offset past its records, and a restore that is never resumed would still skip. |
| topic ids, producer ids | The backlog holds at most 131,072 commands, so a restore skips that many ids, or blocks of ids. | Waiting for the archive: no new producer while the bucket is down. The generation in the id's top bits: few generations fit in a 32-bit topic id. |
| incarnations | No seed is granted until the revival is archived, so a restore adds just one. | Skipping: an incarnation takes 2²⁰ of the 2³¹ leader epochs, so there are only 2,048. |

The easy one to miss is a partition **added to an old topic** and never archived. The restored topic does not have it, so it
gets no hole; grow the topic again and it would start at 0 under the same topic id. So each restore raises, for every
topic, the offset at which added partitions begin.

A log start is lowered to the sealed end if it was beyond it: the records between are gone either way, and a start
past the end would be answered as out of range.

A revived shard finds its predecessor's brief in the checkpoint, saying "writable" with the old floors. So a brief names
its incarnation, and holds for no other.

## The claim
The claim is a few bytes: the number of brokers, and a random number by which a restore that lost its reply knows its own
claim from a rival's. The new catalog is a pure function of the archive up to it, so a later restore replays it like any
other slot. If a survivor takes the slot first, the restore applies what that holds and tries the next.

A slot that is missing below the last one listed is an error and never taken for the end: a claim there would fence
nobody and drop every seal after it.

A survivor that finds the claim records `Fence`, which also makes its shards refuse records. The design allows it to go on
acknowledging, but those records could never be sealed. It finds the claim only when it next archives or deletes, so the
operator must still stop it.

## Consumers were left in the hole

The last independent check found that after `resume`, an idle partition's consumers stayed at the sealed end: `kcat -e`
never ended, and Kafka's tools showed a lag of 2³². A fetch in a hole with nothing after it now gets one batch of no
records, at the hole's last offset. Kafka leaves such batches after compaction, and all nine tested clients carry on past it.
