# Making `weir found` safe to run again, as Kubernetes needs

**The problem.** `weir found` failed when it was run again, so no init container or provisioning script could use it. And if it was interrupted between claiming the bucket
and writing the log, it could never succeed: the bucket was in use, and no disk had the catalog.

## What a second run may conclude

| option | why not |
|---|---|
| ignore the exit status | A wrong key or a missing bucket would pass in silence. |
| open the log, and succeed if it has a catalog | Opening reads all of it, which takes a quarter of an hour when it is full, before each start. |
| ask the bucket | A broker must be able to start while the bucket is down. |
| finish any claim that has nothing after it in the archive | That cluster may be running with its bucket out of reach, and this be its broker 0 on a new disk. It would get a second first catalog with the same id. |
| write the log first, and claim afterwards | A refused claim would leave a second cluster on the disk. |
| **a note beside the log** | |

The note is written before the claim, with the cluster's id, and again once the log is written. An emptied disk has no note, so it finishes nothing, and the
bucket's create-only first segment refuses it. The note names its bucket, so one that was made with a mistaken prefix does not count for the right one.

For a person, "the bucket is in use" is most likely a wrong prefix, and stays an error. `--if-unused` makes it a success, for a script that cannot know which start is the first.

**What it cannot see:** an emptied disk *and* an empty prefix are a new cluster. Its id differs, so the old brokers refuse it, and it never gets enough to serve.

## Readiness at the first start

"No broker is ready until all are" stalls a StatefulSet that starts pods in order. Calling a waiting broker ready would cure only the first start: after a power cut,
the first pod cannot be ready without a majority either. So pods start in parallel.

## Readiness in a rollout

`/readyz` speaks for one broker, and a rollout asks only the pods that it has replaced. So with one broker dead it went on, and took the majority of each shard that the dead one had.

| option | why not |
|---|---|
| tell the operator to check first | A broker can die during the rollout. |
| make `/readyz` wait for every replica | One dead broker would make all unready, and take them from a load balancer. |
| **`/readyz?cluster` as the startup probe** | |

Kubernetes asks a startup probe until it has succeeded once, and the readiness probe from then on.

There is no liveness probe. A start can take many minutes, and a restart would begin it again.

## What a second `weir found` does

| run again | it | exit status |
|---|---|---|
| on the disk that was founded or restored | changes nothing, and needs no bucket | 0 |
| after it was interrupted | finishes, with the first try's `--brokers` and `--shards` if that had claimed the bucket | 0 |
| on another disk, or an emptied one | says that the bucket is in use, and founds nothing | 1, or 0 with `--if-unused` |
| on a prefix that has stray objects under `archive/` or `objects/`, but no cluster | names one, and founds nothing | 1 |
