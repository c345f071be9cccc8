# A flood of tiny produces takes more memory than it is charged, and deposes its leader as it hangs up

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

**Fix.**

- A shard collects a turn's withdrawals, and looks at its queue once for all of them. A router may use a ticket again meanwhile, so a later produce takes its ticket out of that set.
- A thread has at most 65,536 batches under way, and a connection as many as are left. A first version counted requests, and a flood with 500 batches in each still took 1,416 MiB.
- The shard's queue counts what it keeps for each batch, and a transactional message has only the room that it needs.

These are the leader's peaks in MiB, with 400 connections for 4 s, four client threads and `memory = "256MiB"`. They include the millions of batches that were acknowledged meanwhile. The later build was a debug build.

| batches in a request | before | after |
|---|---|---|
| 1 | 1,293, 812, 934 | 537 |
| 500 | 1,435\*, 1,483\* | 675 |

**Tests.** `a_thread_has_few_tiny_produces_under_way_and_a_newcomers_are_among_them` and `a_turns_withdrawals_go_together_and_spare_the_request_that_has_taken_over_a_ticket`. No test runs the whole flood.

**Cost.** Beside such a flood on its thread, a connection has fewer requests in flight. A thread's 256 MiB for the bytes of requests are still besides `memory`.
