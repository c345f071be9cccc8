# Expiring idle consumer groups, and a share of room for each user

**Problem.** Groups never went away. The 132nd group of 4,000 partitions on a shard was refused, and then every new group of every user, while the status said that all was
well. Services that make up a group id at each start get there without malice. And the limit was 48 MiB whatever the disk, so in a 128 MiB log offset commits alone made
a checkpoint that did not fit, and every replica crashed.

## What may go unasked

| option | verdict |
|---|---|
| Kafka's seven days | With 90 days of records, a service that was off for eight skips them in silence. Only if the operator asks: `groups.retention`. |
| Evict the oldest group when full | The same loss, at a moment that an attacker chooses. Reasoned. |
| **An idle group's offsets that lie below the start, and groups with nothing left** | Chosen. Nobody could resume from such an offset, so nothing is skipped that would have been read. [That was wrong](bugs/an-offset-below-the-start.md). |

A consumer that uses `assign` is no member, so "idle" also needs a whole pass without a commit.

**Who decides.** A shard's ledger knows only its own partitions' starts. Putting every start in every brief would make each nine times as large. So the leader looks, a few
thousand offsets every 10 ms, and proposes the deletion, with the number of the group's last change. If a commit gets into the log first, the entry does nothing.

**A clock in the log.** Seven days must outlast leaders, and the node has no time of day. The ledger's uptime, which ages producers, stands still on a quiet shard. So, only with `groups.retention`
and only while it has groups, the leader logs a tick for each eighth of it, ten minutes at most. The first tick after a commit does not count, so expiry is late and never early.

## Room

The limit is a 24th of the log's quota, 64 MiB at most. Replicas have unlike disks and must refuse alike, so the leader writes its limit in each change, in four bytes. An entry of its own
would have made every idle shard seal once at each start. A weight used to be a guess at memory. It is now an upper bound on the bytes in a checkpoint, which a test holds with
the longest encodings, and an offset weighs 32 bytes where it weighed 64. Memory is then about three times the weight, by reasoning, and tiny groups have a limit on their number.

| to share it among users | verdict |
|---|---|
| A fixed part each | One user often owns all 1,200 services' groups, and there may be 40,000 users. |
| A setting for each user | Nobody sets it before the incident. |
| **Three quarters of what the others have left** | Chosen. Alone, a user gets the 48 MiB that there were. The next gets 12, then 3. |

It is the rule by which network switches share their buffers. Several users who act together can still leave little, and where nobody logs in there is one user.

**A wrong guess.** The simulator's oracle first reported two offsets that expired early. They had not: its brokers' clocks run up to 1.3 times fast, and jump. It now allows for both.
With an expiry planted that is early by one offset, 21 of 40 seeds failed.

## The room for groups

**Groups near their limit** are a trouble, which names the shard and the user. Services that make up a new group id at each start
get there, because an idle group keeps its offsets until they are deleted. `weir status` shows the room that they take, and `/v1/status` has `group_bytes` and `group_bytes_limit` for each shard.
An offset takes 32 bytes and its metadata, so a shard takes new groups until one user's have about a million. Delete such groups with `weir group delete`,
or set `groups.retention` on every broker, having read [what that can skip](../docs/promises.md#p7-a-committed-group-offset-never-moves-backward).
Below 1.5 GiB of log for each replica, the limit also rises with `log.capacity`. `weir add-shards` makes room for new groups too.
