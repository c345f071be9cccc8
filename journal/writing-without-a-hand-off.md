# Making a Raft entry cheap

**Problem.** An entry cost about 500 µs over its three replicas, however small it was. The aim was 150 µs, and that shards with the same leader and followers cost about as much as one.
**That was missed.** An entry now costs about 250 µs where three shards share their brokers: that is what each entry saves when the pace is doubled.
Three brokers that each lead one shard share no ticks. On a crowded machine they still took 500 µs an entry, with the ledger and the fetches.

**How we knew.** At a twentieth of `peak`, an entry woke a thread eleven times: four on the leader's shard thread, two on each follower's, and one on each log's thread.
The kernel's part of those wake-ups was a fifth of the profile. The rest was flat, with no function above 3%, as it is when code runs with cold caches.

Figures marked *quiet* are from a machine of 32 EPYC cores that ran nothing else, with the files in memory, in single runs of 5 s. Its host was busy in some.
The others are from a crowded machine, where two clusters ran at the same moment. Trust their counts.

## What was kept

**One tick.** A shard's next entry was due a pace after its last, so a broker's shards drifted apart. It is now due at the next multiple of the pace, which went from 0.9 to 1 ms.
Raft's heartbeats, the probes and the broker's heartbeats fall on multiples too.

**A run queue.** We expected shards that wake together to share a write to their peer, and a trace showed that they did not.
The runtime prefers a task that was woken on its own thread, so each shard's socket was written before the next shard ran. The shard threads now run their tasks in the order in which they were woken.

| three shards on one leader, a second | with the tick alone | with the run queue |
|---|---|---|
| the leader's writes to each follower | 2,750 | 880 |
| a follower's writes of the log | 2,300 | 810 |

**The shard thread writes a quick disk itself.** That spares two wake-ups on each replica. It is deaf meanwhile, and a leader's followers could have committed without its disk.
So a write that takes over 0.3 ms hands the log back to the log's thread for 200 times as long, which keeps such writes under 0.5% of the time.
If a write is stuck, the log's thread runs the shard thread's tasks until it ends.

| quiet | handed off | written in place |
|---|---|---|
| a twentieth of `peak`, nine brokers: cores | 6.46 | 5.69 |
| the same: context switches a second on the shard and log threads | 36,000 | 15,000 |
| the same: ack p99, ms | 8.42 | 8.20 |
| `lone`: ack p50, ms | 0.48 | 0.46 |
| a twentieth of `peak`, nine logs on one virtual disk: cores | 7.81 | 8.02 |

That disk is too slow for it, so the last row is the same code twice. There the log's threads take 2.1 cores, and sleep four times for each write.
At first every slow write counted, and on a crowded machine the log was then hardly ever lent. A write that never slept was only short of a processor, and no longer counts.

**A cheaper write.** The manifest keeps each replica's row encoded, and encodes again only where its entries end. Readers get a copy of the rows that changed, not of all.
The segments in use are a bitmap, where each write used to look up every segment in a tree. An open file's inode is remembered, which leaves two `statx` of three.
Those two ask for no times: since Linux 6.13, a file whose times were looked at gets new ones at its next write. None of these was timed by itself.
With them, a write of a few KiB takes about 35 µs of a processor, where the log's thread took about 55 with its wake-up.

**One checksum.** Each replica read each byte for four checksums, and a leader for five. They were 11% of the shard threads and 15% of the log's thread in `bulk`.
An entry now carries its CRC32C from where it is made or received. Those of its frame and its write are worked out from that, so both formats are unchanged.
The log's digest takes it too, from cluster version 5. The copy into the write's aligned memory stays, because a direct write needs it.
In one crowded pair at 300 MB/s of `bulk`, the shard and log threads took 1.97 cores instead of 2.07. That is less than the profile promised, probably because whatever reads a byte first pays for the cache miss.

**Followers apply last.** A follower already wrote before it applied. With a write that takes no time, it now also answers first.

**Spreading on queueing.** A task left its thread at 97% awake, and came back as soon as the loads summed to 95%. It now leaves when the thread is 85% busy and spends 30% of its time in rounds of over 0.5 ms.
It comes back after a second below 80%. **Those two figures were not timed on a quiet machine.** They lie between the first two columns here:

| quiet: ack p99 in ms, and cores | from 97% | from 70%, with queueing | from 50%, with little queueing |
|---|---|---|---|
| `peak`, three brokers | 9.1, 10.3 | 9.0, 10.3 | 9.5, 10.8 |
| twice `peak`, three brokers | 16.9, 14.2 | 23.9, 14.6 | 17.9, 15.2 |
| `peak`, nine brokers, a busy host | 13.5, 13.7 | 26.4, 14.5 | 25.7, 15.7 |
| `bulk`, 1,400 MB/s offered: MB/s taken | 1,207 | 1,434 | 1,367 |

So we guessed wrong that earlier is better. It is for large batches. For small ones, shards on different threads no longer share their writes, and more threads wait for a processor.

**Fewer heartbeats in a crowd.** Twenty-seven idle brokers took 1.9 cores, and nearly half of their wake-ups were for each other's heartbeats. With over a dozen peers, a broker now sends them every 400 ms. News still goes out at once.

**A test that proved too little.** A system test stalled a busy leader's disk, and passed with the standing in removed. A slow write at the start had handed the log back for seconds.
`a_shard_thread_that_is_stuck_in_a_write_has_its_tasks_run_and_nothing_flushed` stalls only a write that the shard thread makes.

## What was not kept

| option | verdict |
|---|---|
| A pace of 2 ms | Quiet, a twentieth of `peak` takes 4.49 cores instead of 5.69, and its ack p99 is 9.5 ms instead of 8.2. Latency comes first, and an operator can set `tuning.entry_pace`. |
| The log's thread sends a follower's answer itself | It would spare one wake-up in two on a slow disk. It needs sockets that two threads write, and answers that leave Raft before their write. Reasoned only. |
| Asynchronous writes, with AIO or io_uring | The log's code waits for each write, also in the middle of a change. Reasoned only. |
| A follower applies small entries eight at a time ([the patch](patches/applying-in-runs.patch)) | We expected it to spare cold code. Quiet, a twentieth of `peak` took 5.69 cores with it and 5.67 without. Two crowded pairs agreed, so it was removed. |
| The program's code on huge pages | A preloaded library remapped it. In four crowded pairs the brokers took 1.02, 1.01, 0.88 and 1.05 times the cores. |
| A mark that is mapped into memory | It would spare one to three system calls, about 1% of the shard threads. A kill could then tear it, which costs a rejoin. Reasoned only. |
| Ticks that brokers share, by the time of day | Heartbeats would come in bursts and share wake-ups. Every burst would hold up acknowledgements. Reasoned only. |

## What is left

At a twentieth of `peak`, the shard threads' time goes to the kernel's sockets and wake-ups (22%), the log's write (15%), the ledger and fetches (17%), and encoding and decoding messages (5%). The rest is the turns themselves, and is flat.
A leader has four or five turns for each entry, and each polls its sealer, its mover and its coordinator. Polling those once in a tick was not built: in one crowded profile, their own functions took under 2% of the brokers.

Every client thread used to wake a hundred times a second to notice pauses. Now only the first thread of each role does, and any other while it has a connection.
With five client threads, an idle broker's woke 269 times a second instead of 551, and took 0.012 cores instead of 0.017. That is one crowded pair of debug builds, and it was not timed under load.
A thread that begins to watch shows a pause for 50 ms, which errs on the safe side. The first threads watch always, so that a quiet broker's first client does not meet that.
