# A flood of tiny produces takes more memory than it is charged, and deposes its leader as it hangs up

This bug is open, and has no test in the repository.

**How it showed.** A tester sent one-record transactional batches on 100 connections for 4 s, without waiting for answers, to three brokers with `memory = "256MiB"`.
Version 7 had an election in 2 of 12 runs, and a peak of 610 to 730 MiB. Version 6 had none in 12, and 220 to 510 MiB. It looked like a regression in transactions.

**What was measured.** The same flood ran for 3 s, with more connections, and also without transactions. Each request had about 110 bytes.
The brokers had four client threads each, and shared four cores of a busy machine with the client, so the times are rough. These are the leader's peaks in MiB, one for each run. A star marks an election.

| flood | connections | version 6 (a3d1acb5) | version 7 (3ee761a5) |
|---|---|---|---|
| transactional | 100 | 575, 670 | 598, 622, 694 |
| transactional | 400 | 426, 452 | 541, 1,857\*, 2,004\* |
| transactional | 1,000 | | 1,207\* |
| plain | 400 | 1,010\*, 1,809\* | 1,486\*, 1,826\* |
| plain | 1,000 | | 2,395\* |

The other brokers stayed under 90 MiB. Every one of these elections came after the client had begun to close its connections, within 0.8 s.
So the bug is older than version 7, and needs no transactions. Version 7 may reach it more easily with them, but these runs are too few to show that, and no reason for it was found.

**Cause of the stall.** When a connection closes, its router withdraws its batches. For each such message, `ProposalQueue::withdraw` looks at every batch that waits at the shard, and copies the rest of the line twice from the first that it takes.
The queue is bounded in bytes, so it can hold hundreds of thousands of tiny batches. The driver handles all the messages that have arrived before it polls, and so sends no heartbeat meanwhile.
The cost is the number of withdrawals times the length of the queue. In a profile, the shard's thread did little else for 0.9 s after 100 connections had closed, and for 1.7 s after 400.
[The bounds](../../tests/security/README.md#the-bounds) allow a step a few milliseconds.

**Cause of the memory.** It is held by requests that are in flight, and grows with the connections. Each connection may have 2 MiB of them, and a user 224 MiB on each client thread, besides the setting `memory`.
A request of one batch is charged its frame and 704 bytes, and takes more:

- The router's tables of open requests, the connections' queues and the shard's queue all grow by doubling, and a withdrawal copies the last.
- A transactional request gets a message of its own, for which `Router::produce_for` reserves room for 128 batches. Routing batches took 23% of the page faults in one profile, more than anything else.

With four threads, the stated bounds and `memory` add up to about 1,300 MiB. The runs with 100 connections stayed well within that. Before any connection had closed, one with 400 had reached 1,778 MiB, and one with 1,000 had reached 2,061 MiB.
The budget should cap the memory at a multiple of the bound, but no run was long enough to show where.

**What is left to try.** None of this has been built.

- Bound the number of produces that a user has in flight, as well as their bytes. A shorter queue would help both the memory and the stall.
- Mark withdrawn requests, and refuse their batches as they leave the queue. Merely putting off the sweep until the poll is not safe as it stands: a router uses a ticket again once it is answered, so a late sweep could refuse another request's batch.
- Give a transactional message only the room that it needs. That is one line, but plain floods pass the bound too.
