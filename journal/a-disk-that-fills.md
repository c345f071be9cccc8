# Surviving a full disk

Nothing asked the file system what was free. With a disk smaller than `log.capacity`, an outage of the bucket ended every replica at
"19% used", and each restart ended the same way, also once the bucket was back. The simulator had a fault that filled a disk, but it
allowed the broker to stop, and the fault was over in five seconds.

Asking is not enough. Another process can take all that is free between two questions, and brokers that share a disk each see the same free bytes.

## Options

| option | for | against |
|---|---|---|
| Allocate all of `log.capacity` at start (reasoned) | simple, and sound | `weir dev` would take 12 GB at once. The first of several brokers would take a shared disk. |
| Set the quotas by `statvfs` alone (reasoned) | small | Entries that were accepted can still find no space. |
| Let the write wait for space (reasoned) | no crash | The truncation that would free space waits behind it, on every broker of a shared disk. |
| **Allocate ahead, and accept only what fits in that** | Nothing that was accepted can fail, whatever others do. | More rules. An idle broker of `weir dev` owns about 600 MB instead of 250. |

So there are two numbers. The *room* is what fits in the segments that the log owns. It is a hard limit, and is given out again after every write,
much as a transport gives out credit. The *quota* follows what the log could still get, and is soft: a leader holds producers back by it. The log
keeps a sixth more than it holds, so when the disk goes, the quotas land just above what is in use. Waiting for space remains as the
last resort, for file systems that copy on write.

**Whose quota counts.** By the smallest, one core dump on one broker would shrink a shard's 16 GB to tens of megabytes. So a short disk counts only
if the majority needs it, and a leader with one hands over. That is safe only because [a log now drains without a commit](draining-without-a-commit.md).

**Segments** of a new log are sized by the disk, if that is smaller: the default 64 GB on a 120 MiB disk would otherwise have one.
On a short disk the log gives back what is over twice its need, but not when the disk is altogether full, since the culprit would take that too.

## What went wrong on the way

| guess | what showed it wrong | now |
|---|---|---|
| The catalog can take its room from what is left for entries. | A checkpoint grew from nothing to 125 KB in a full log of 1 MiB. No seal could be recorded. | It may use what is held back for checkpoints to grow by. |
| A truncation always gains room. | The same test: a small range, replaced by a large checkpoint, left no room for the next. | Such a truncation waits, unless the next would fit too. |
| Seven segments are enough to go on with. | 1 of 300 seeds: four shards' open ranges did not fit. | The node has the log own a range of each shard. |
| The catalog's share can shrink with the disk. | 1 of 300 seeds: with the bucket down its checkpoint grows by the commands that wait. | It keeps 48 MiB, or a third. |
| 13 in 15 bytes of a segment can be used. | 1 of 300 seeds, with segments of 8 KiB: the manifests of a relocation took all that it gained. | The manifest's size counts. |
| A leader beyond its quota should hand over. | 1 of 300 seeds: it was the preferred leader, and got the shard back every 4 s. | Only one with no room does, and only to one that has some. |
| The node can ask for that room whenever it is missing, and the request can fade. | A review, and then the files' dates. On a disk smaller than `log.capacity` an idle broker removed four segments and made them again every 2 s, on the thread that syncs. | The room to drain is a standing order (`Change::KeepRoom`). Only a passing need fades. |
| A truncation need only leave room for the next checkpoint. | A test's driver was made to look at the disk as the broker's does. One truncation left 871 bytes beside that room, so the catalog could record no more seals, and the log stayed full. | A checkpoint that has grown also leaves a thirty-second of the log to the catalog. |
| A voter that the majority needs is fit to lead, however short its disk. | 1 of 150 seeds with a lasting fault. The two others could not reach each other. Each needed it and handed to it, and it needed neither and handed back, every 3 s. | A preferred leader must also have two thirds of the leader's own disk. A voter that is out of touch with the catalog is handed nothing. |

## Testing it

`tests/history/test_full_disk.py` mounts a tmpfs in a user namespace, which needs no root. A preloaded library would not do: the log makes
its system calls without libc. Where user namespaces are forbidden the tests are skipped, and only the simulator covers this.

The cost on the way to an acknowledgement is one more event for each write, with a few sums for each replica. It was not measured.

## What the operator sees

*"disk: it has 0 MiB free, so the log can take only…"* The disk is smaller than `log.capacity`, or something else has filled it. The log keeps the space that it has,
but for a sixteenth if it can spare that, and the quotas shrink to fit. No broker stops, and one can be restarted. With the bucket up, producers may notice nothing.

| short on | what happens |
|---|---|
| a minority of a shard's brokers | They transfer leadership, and fall behind whenever the log is larger than they can hold. |
| a majority | [The log is full](../docs/operations.md#a-full-log) sooner. |
| a broker that a replica is moving to | It gets no vote until it can hold what is unsealed. Ten seconds after the status names the disk, a repair or a drain tries another spare, if one is in a rack that is no more crowded. Otherwise it waits, as other moves do, which is a [known issue](../docs/known-issues.md). |

While nothing is being sealed, a lost broker's replicas are rebuilt only on brokers that have room. A shard has the room of its smallest `log.capacity`. Brokers that share a disk should each have their part of it.

`weir_disk_free_bytes` is what the file system has left, and `weir_log_attainable_bytes` is how large the log can get.
