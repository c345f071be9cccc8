# Repairing damaged log entries from peers

**Problem.** One flipped bit in record 100 on broker 0, one in record 900 on broker 1, and broker 2 whole: the shard stopped, and
the status advised giving up all 1,000 records. Recovery cut a log at its first bad entry, and the replica then counted as a lost disk. Two of
those are a lost majority. The status also advised vouching for a log that had been cut so, which lost 250 records and reused their offsets.
Nothing read a healthy follower's log, so damage could gather unseen. And one unreadable sector, even in unused space, kept a broker from starting.

The simulator saw none of it, because it harmed one disk at a time.

## What a damaged replica should be

Only the last option was built. The others were reasoned about.

| option | two damaged, one whole | all three damaged | cost |
|---|---|---|---|
| Keep cutting, but remember the true end, and copy the best log as after a reboot | recovers, if the whole one is not behind | stops | waits for every voter; copies the whole unsealed log for one bit |
| Stay mute, and fetch the bad entries | recovers | recovers | an entry that only it ever had is never overwritten, as it hears no leader |
| The leader repairs, as in Alagappan et al. (FAST '18) | recovers | recovers | a damaged leader must be elected first, and replicas that are mute after a power cut elect nobody |
| **Go on voting and following, do not campaign, and fetch from any peer** | recovers | recovers | the terms and memberships must survive damage |

The paper's main idea is kept: an entry's identity is stored apart from the entry. Weir already ended every write with a manifest, so the terms
and memberships went there, as the *outline*. That is about 5 bytes for each term. The catalog's log could gather them for months, so it now takes
a checkpoint after 32 new terms or changes of membership.

A copy is proved right by its term and index alone. So the repair needs no leader, no fence and no quorum, and a late answer is as good as any.

## Where the good copy goes

- *Append it, and everything after it, again.* That was the old way. It drops entries of which this disk may have the only good copy.
- *A new strand, spliced into the log.* The manifest grows by two stretches for each repair, and a strand would need holes.
- **Its old offset in its old strand,** as a relocation would write it. No head changes, so a crash in the middle needs no thought.

A damaged header used to hide all the entries behind it. With three replicas that is harmless, since the lowest damage can always be repaired
first. But a stretch begins with a few entries that the checkpoint covers, and no peer need have those. So a header now stores three bytes of its
index, its checksum covers the log's secret, and a reader looks for the next one. It grew from 21 bytes to 23. The first live entry
may then be put where the covered ones were.

## An entry that was never committed

A leader's last entry can be damaged before anybody else has it. The next leader overwrites it. But after a power cut every replica is mute, and
wants to copy the best log, which is the damaged one. The first design stopped there for good, where the old code had carried on. Now the
replica drops the entry once more than half of the voters, none of which has lost writes, say that they lack it. It then rejoins as a lost disk, so
the step is as safe as the old cut was, and needs no argument of its own.

## The last write

A damaged last write looks like a torn one. The paper treats it as damage and lets the replicas decide, but a power cut tears the same entry on
all three, and then nobody can decide. So without more evidence it is still taken as torn. There are two sources of more:

- The mark names only durable writes, and now carries the manifest if both fit in one page. That costs no disk.
- A log that has been idle for a second writes its manifest again. Rot takes time, so the write that it hits has a successor.

Writing each manifest twice was the alternative. Both copies would mostly share a sector, and it would cost every write some hundreds of bytes.

## The scrubber

It walks each log by entry rather than each segment by block. A walk by block would check dead bytes too, and could not say whose entry is bad. It
also checks the headers of frames, which a reader does not need but recovery does. The rate is 1 MiB a second, in four steps. Under load a log is
truncated long before a pass ends, so the scrubber matters for the catalog, for idle shards, and while the bucket is down.

## Checks

The simulator damages live entries, checkpoints, headers and manifests on every disk at once, among crashes, power cuts and a wiped disk. It
undoes only a strike that would leave an entry with no good copy, or lose a write beyond anyone's knowing. Then it demands that nothing is lost, and
that no disk is left damaged. Three plans in ten have that, and `weir-sim run --rotting` gives it to all. What the outline and the larger mark add to
each write has not been measured.

## What went wrong

- Recovery checks frames as it meets them. It fed the parser half of a damaged entry, and later the other half of its repair, and reported damage
  that was no longer there. The log's model test found that in 9 of 1,200 seeds, once it repaired what it had damaged.
- With every replica's checkpoint damaged, the shard took the bucket's only if a replica knew its entry to be committed. But that hint is
  written lazily, and the simulator found a shard that waited for ever in 2 of 300 seeds. A log that has reached the uploader's term is proof enough.
- Missing bytes were first read as zeros and searched for headers. The fuzzer forged a manifest with an endless stretch, and recovery never returned.
- The first tests on real processes killed the brokers one after another. The last two elected a leader, which sealed the records that the test
  was about to damage, so most tests passed with nothing to repair. They now pause all three first.

## What a review found

Each of these has a test that failed first.

- **A committed entry was dropped.** The rule was "too few voters can have had it", so of four, two that lacked it were enough. But the other two
  commit it alone once a fourth is being removed. Now more than half must lack it, and a voter that was removed since is asked too.
- **A log waited for ever.** A peer whose log had reached a later term answered "overwritten", which was taken to mean that the next leader would
  settle it. In Raft's figure 8 the damaged log is still the best, and there is no next leader. That answer is gone: the peer simply lacks the entry.
- **One busy shard kept the scrubber to itself.** It read to the end of a log, which under load moves faster than 1 MiB a second. So it never came back to
  the catalog or the idle shards, for which it exists. It now stops where the log ended when it got there.
- **Two unreadable sectors hid two writes** after a reboot, and the log passed for complete. It now counts as having lost writes.
- **An idle shard gathered terms for good,** as nothing made it cut. Like the catalog, it now does after 32.

## A manifest that grew with every start

Each start begins a stretch, and every write lists them. Cutting at damage had hidden that from the model test. With repairs it ran out of room in
6 of its 400 seeds, and in a seventh relocation never ended, since emptying a segment took as much as it freed. The first response was to make the test
easier, twice: it dropped damaged entries half the time, and it kept within the log's own estimate of its room. Both are undone.

| option | why not |
|---|---|
| Go on with the old strand after a start (reasoned about) | A torn write may have left valid headers under its next offsets, and later damage could uncover them. |
| Merge only what fits in a quarter of a segment (reasoned about) | In the model's 16 KB segments most starts write more than that. |
| **Copy the shortest two neighbours into one, up to 1 MiB,** once a replica has more than four | Chosen. A log that is truncated in time never does it, and no format changes. |

Terms are not bounded while the bucket is down, but each takes about two bytes.
