# Proving after a clean reboot that a disk is current

**Problem.** The mark dies with the machine, so every kernel patch and every new container was treated as a possible rollback, and waited for every voter.
With a zone down, one graceful restart stopped the catalog, three shards, all sealing and all repair.

| option | |
|---|---|
| A "stopped cleanly" flag on the disk, as Kafka has | A copy of the disk has the flag too. |
| Trust the disk after a timeout | It loses records exactly when the voter that has them is down for long. |
| Tell the peers at the stop | A copy asks the one peer that did not see the original start again. That is the old trap. |
| A random token on the disk, claimed in the bucket at the start | The stop needs no bucket. But in a wrong bucket every claim succeeds, and no claim can ever be deleted. |
| A numbered proof put in the bucket at the stop, and claimed create-only | Chosen, and the only one built. |

**The order at a stop** is the PUT, then halting the node, then a last write that names the proof. A proof that no disk names is harmless, so a PUT whose fate
is unknown costs nothing, and a stop without the bucket is just a crash.

**Numbers make deletion safe.** With tokens, a retried PUT that landed after the clean-up would bring a spent proof back. With numbers the highest keys always stay,
and a claim counts only if a listing afterwards shows nothing higher. A broker has four keys at most.

**The claim runs beside the rejoin,** and is retried, so no start depends on the bucket. Two things came of that:
- A claim must not count once the rejoin has registered a new id, which might outrank that of a copy that has finished (13 steps).
- So a voter with a stalled disk, which answers the first round and never the second, would cost the broker its proof. The rejoin holds back for up to 2 s.

**A copy of the bucket** has the proof too. Waiting for [a confirmed bucket](a-broker-with-the-wrong-bucket.md) would deadlock, since that can take a leader of the catalog.
It is enough that one other broker finds this one's marker.

Measured with a debug build on a busy machine, five reboots each, with one of three brokers dead:

| the bucket's latency | SIGTERM to exit | start to the first acknowledgement |
|---|---|---|
| none | 0.39 to 0.55 s | 0.40 to 0.55 s |
| 50 ms | 0.38 to 0.59 s | 0.74 to 1.02 s |

## Why the mark has to go

The first idea was that a start with its mark, and without the bucket, could spoil the proof by taking a new [disk id](fencing-a-replaced-disk.md).
It cannot: it tells only the majority that it meets, and a copy then claims the proof and meets the rest. The model finds two leaders in 8 steps.
So a stop that leaves a proof gives up its mark. That makes one case worse than before: the bucket fails between the stop and the start, while a voter is down as well.

No other rule cures that. Take broker 1, whose peers are 0 and 2, and two things that may follow its clean stop:

| | what happens | a start on another machine, with only broker 2 and the bucket |
|---|---|---|
| 1 | Nothing. | must serve |
| 2 | It starts on its mark while broker 2 and the bucket are down, and commits with broker 0. | must not serve, if its disk is a copy from the stop |

The copy, broker 2 and the bucket are the same in both rows, so one of the two has to be ruled out at the stop. A proof that names one peer, which both kinds of
start must reach, would allow the second. But it would make a reboot wait whenever that peer is the one that is down, which is far more common than a bucket that fails just then.

## Marks that are left behind

Any mark that did not match was taken as a sign of lost writes. Two pods that went back to their earlier machines stopped every log, with all disks whole.
A mark now speaks only of its own disk, and only if it is not the older of the two. That gives up noticing some rollbacks, but disk ids notice those that cross a rejoin.

Its name had the broker's id and the path, which two clusters in containers share. The cluster's id would be exact, but is not known before the log is read. The disk's
own random number would leave a file behind at every wipe. So the name takes in the bucket's address, and a running broker locks the file.

## Five voters from seven brokers

Among nine brokers, 3 of 36 pairs held two of the catalog's three voters. With five voters no pair stops it, and no acknowledgement waits for the catalog, so the
larger quorum costs producers nothing. A broker that lost power must hear from four voters and not two, but the catalog can more often do without it meanwhile.
Five are worse than three if one rack would hold three of them, so such a cluster keeps three. This was reasoned, not measured.

## The two proofs in full

A broker that starts must prove that its disk is as it left it. Without a proof it is safe, but must hear from **all** the other
replicas of each shard before it serves. With one, a majority will do. A single broker without a proof waits for the bucket, or for [a vouch](../docs/disasters.md#a-lost-majority). There are two proofs:

- **A clean stop** leaves one in the bucket. That covers a reboot, a new container, and a disk that moves to another machine, if the bucket answers at the next start. Stop brokers with SIGTERM,
  and allow them 10 s. The broker's last line says whether it left a proof.
- **A crash** leaves the broker's *mark*, a small file in `/dev/shm`, which must outlive the process and must not outlive the machine.

So a container needs no special mount to restart. To keep the second proof as well:

- Run as a system user. systemd-logind empties an ordinary user's files out of `/dev/shm` at logout (`RemoveIPC`).
  `DynamicUser` does the same at each stop. `PrivateTmp` is harmless, unless `log.mark_dir` is under `/tmp`.
- A container's own `/dev/shm` dies with it, so add `-v /dev/shm:/dev/shm`. A Kubernetes pod keeps its own while its container is restarted.
  Clusters can share a machine's: a mark is named for its broker, `data_dir` and bucket, so changing one of those loses it.
- A `log.mark_dir` inside `data_dir` is refused. One elsewhere on a disk counts only with its witness in `/dev/shm`. Never restore a machine's memory from a snapshot. A rolled-back disk
  would then pass for current. So can two disks of one shard that are rolled back at once.
