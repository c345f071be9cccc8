# Detecting a broker that has the wrong bucket

**Problem.** One broker was given a wrong `bucket.prefix`. It uploaded its shard's ranges there, the catalog recorded them, and all
three replicas dropped them: 11,000 of 15,000 records could be read, and the status said that all was well. Only the keeper had ever
asked whose bucket it had. If the prefix was another cluster's, that cluster deleted the objects as orphans.

The hard case is a *copy* of the right bucket, as a backup or a staging cluster has. While the cluster is idle a copy is complete, and
nothing that one broker reads can tell it from the original. A keeper on a copy forks the archive. On a copy that has been restored
from, it finds the claim and fences its own cluster.

## Options

All were reasoned about. Only the last was built.

| option | costs | lets through |
|---|---|---|
| Compare the brokers' settings | nothing | One name that resolves to two stores. It also refuses two endpoints of one store. |
| Read the cluster's id from the bucket | a GET at each start | any copy |
| Read the archive's last slot | the same | a copy that was made since that slot |
| The keeper checks each seal's objects | a GET and its latency for each seal, also under a throttle | a keeper that is itself on the copy |
| A second broker checks each seal and each slot | two GETs for each seal, and a new stage in both paths | two brokers with the same mistake |
| **The last slot, and then a marker that the others must find** | a few requests at each start, and a GET every 30 s | a majority of voters on one complete copy |

A process's settings never change, so one proof serves for all of its seals. The direction matters: the newcomer *writes* and the others
read. The other way round, a bucket that is kept up to date by replication would pass.

Any confirmed broker settles the question, and its "no" beats a majority's "yes". So a rolling change to a copy stops at the first
broker. After a power cut nobody is confirmed, and a majority of the catalog's voters decides, which sealing needs anyway.

Keys also name their cluster now. That took a lookup in the index from 16 KB to 19, and left the catalog at 40 MB.
A prefix nested in another cluster's was safe already, since the outer cluster cannot parse its keys.

## What a broker does meanwhile

It cannot wait for the check, because brokers must start while the bucket is down. So it leads, and only sealing waits.

"Leads nothing" could not be taken to the letter. If a broker never stood, a shard would stop whenever that broker had the longest log and
another was down. So it stands late, and hands over as soon as somebody has caught up. [If every broker is wrong](#when-all-are-wrong), they lead only for the readers.

A wrong endpoint looks like an outage. The broker asks about its marker even though it could not write it. If the others' bucket *answers*
"not found" between two of its own failures, the outage is its alone. That takes about 20 s.

## Wrong guesses

Each was found by reading the design again, before a test met it.

- That the catalog's voters could always decide. Until the first brokers have all joined, the founder is the only voter, and would have
  confirmed any bucket. Now nobody is confirmed until then, so `weir found` writes the first slot itself.
- That a confirmed broker would always answer. One that is heard but does not hear would have kept the others from sealing for good.

The simulator found one more. A revived catalog may have a single voter, which confirmed its own copy of the bucket. To ask the brokers that are up
instead was not enough: a process that has just started has heard none. So it needs a majority of all brokers, and only after 5 s one of those that are up.
To insist on a second broker would keep a lone survivor from ever sealing.

## When all are wrong

At first they all led on, as in an outage. But a rolling restart was an easy way to get there, since `/readyz` passed, and then every record went into logs that could never be sealed.

| option | verdict |
|---|---|
| Nobody leads. | If the bucket itself was emptied, the unsealed records are all that is left, and nobody could read them. |
| Nobody takes records, whatever the trouble with the bucket. | An expired key would stop the producers, though the logs have room for hours. |
| **A process whose bucket has answered, and never was the cluster's, takes no record and is not ready.** | Chosen. It can only follow from a restart with new settings, so the operator is at hand. |

**The test of that found a worse hole.** Three brokers were started on an empty prefix, and one logged that the bucket was the cluster's. Each had looked for the archive's
end as its catalog's *checkpoint* had it, before applying the log. In a young or quiet cluster that is the founding, which has archived nothing, so an empty bucket passed.
They then found each other's markers. The keeper still refused to archive there, but ranges could be uploaded and recorded, and would have been archived once the settings were put right.
We had believed that only a *complete* copy could fool a majority. Now that is so: its verdict counts only after a look by a catalog that is as new as the leader's.
The first look stays early, because the proof of a clean stop is claimed before any leader exists. The simulator missed this, as it gives only one broker a wrong bucket.

## The first slot

The 32 bytes of `archive/slots/0` were the only proof of ownership, so their loss stopped all sealing. Now every slot repeats the founding,
and the last slot is the proof, which is a stronger one. A restore takes the founding from the second slot if it must, and the keeper writes the first again.

## The cases in full

*"this broker cannot seal… and leads nothing that another can".* Its bucket is empty, another cluster's, a copy, or out of its reach. Or something on the way, such as a proxy, fails its large PUTs alone.
Nothing is lost: it still votes and keeps its replicas. Give it the others' `bucket.name`, `bucket.prefix`, `bucket.endpoint` and
credentials, and restart it. Its `/readyz` fails meanwhile, so a rolling restart goes no further.
A running broker that alone loses its way to the bucket says so and gives up its leads within half a minute. It needs no restart once the way is mended.

If every broker says so, consumers can still read what is unsealed. Producers are refused if the trouble says *"takes no records"*: the bucket has
answered, and is not the cluster's. If access is denied, or the bucket is absent, they carry on as when [it is down](../docs/operations.md#a-slow-bucket).

To move a cluster to another bucket, stop every broker, copy every object, and start them all with the new settings.
A rolling restart will not do: the first brokers to move are refused. While the old bucket is down nobody can refuse them, and once they are a majority of the
catalog's voters the cluster has moved. The rest then seal nothing until they follow. If the copy lacks an object that was about to be sealed, the status names it, and sealing waits for it.

A store that begins to ignore `If-None-Match` is noticed within about 30 s of a write. If a store does not repeat a PUT's CRC64 checksum, each PUT costs a small GET too. A token for the bucket that cannot be renewed is used until it expires.
