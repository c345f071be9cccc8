# Threads for clients: dedicated, or a shared work-stealing runtime

**The question.** Each connection stays on one thread, which gathers a turn's produces into bundles and naps between
turns ([the produce path](the-produce-path.md)). The usual way in Rust is one runtime whose workers steal tasks from each
other. It is less code, and no thread can be left with more than its share.

**Built both ways.** In d4dab58 every connection is a task on one runtime, with as many workers as the dedicated threads
together, and asks the node itself. 4f81b7a removed it. Three brokers on a 32-vCPU EPYC, in alternating order, 6 s each, every record checked:

| | dedicated: ack p99, ms | broker cores | stealing: ack p99, ms | broker cores |
|---|---|---|---|---|
| half `peak` | 15.5, 10.2, 9.3 | 8.4, 7.9, 7.5 | 18.5, 26.5, 9.8 | 9.4, 8.6, 9.4 |
| `bulk` | 4.9, 4.6, 4.7 | 3.9, 3.7, 3.9 | 4.5, 4.5, 4.3 | 4.3, 4.2, 4.1 |
| quarter `replay` | 8.8, 9.1, 10.2 | 7.5, 7.9, 8.5 | 36.0, 10.6, 9.8 | 11.1, 10.0, 9.9 |

**Dedicated threads stay.** They took less CPU in all nine pairs, and stealing had both of the bad runs. Stealing wins `bulk` by
a third of a millisecond, about what a nap costs. The comparison flatters it a little, since it kept no budget of memory across connections.

## io_uring did not earn a place

We had guessed that it would save a quarter of the producers' threads. Before rewriting them we timed a small C server with their shape:
150 sockets a thread, 22,000 requests/s of 900 B, a look every 500 µs. In µs of the server's CPU a request, two runs each:

| | Xeon | EPYC |
|---|---|---|
| epoll, `recv` and `send` | 12.4, 10.7 | 13.1, 12.6 |
| the sends in one ring submission | 11.7, 10.7 | 12.1, 12.3 |
| multishot receives too | 12.7, 11.5 | 11.5, 12.8 |

The cost is TCP itself, which on loopback includes the receiver's half, and not the system calls. Another congestion control changed nothing
either. Weir's own threads take about 15 µs a request on that Xeon, so little is left to win there. The probe was not kept.

## Priorities did not help

At full `peak` on one machine, 25 of 32 processors are busy, and threads wait for one nearly as long as they run. We think that Linux stops
searching for an idle processor at about that load. We switched the threads' policies every two seconds within two runs on the EPYC, whose
host was busy. Each cell is the median second of three:

| | ack p99, ms | end to end p99 | generator's lag p99 |
|---|---|---|---|
| as they are | 34, 44 | 38, 48 | 7, 7 |
| node and log at nice -10 | 94, 48 | 122, 91 | 13, 9 |
| node and log in real time | 149, 125 | 202, 156 | 38, 29 |
| consumers, background and bucket only when a processor is idle | 30, 28 | 135, 253 | 6, 5 |

We expected real time to win. It only moves the wait to the clients on the same machine. The last row buys acknowledgements with
consumers, and could starve sealing. Nothing was changed.

A nap of 1 ms that the node's reply cuts short saved 4% of the CPU at a third of `peak`. At full `peak` it gave 16.6 and 13.4 ms against 14.2 and 12.3.

## Small things that were tried later

Two clusters ran side by side at a third of `peak`, and swapped processors. The same binary differed from itself by 10%, so only one of these was kept.

| change | result |
|---|---|
| The node lets its sockets be served after each turn, even if more events wait | No difference that showed. **Kept:** without it a full mailbox left appends unsent and acknowledgements unread. |
| Followers apply every 10 ms, so that their caches are warm; fetches wait for a turn that sends nothing | The node's thread took 1.40 cores for three brokers, against 1.42. |
| Consumers' threads nap for 2 ms | 15% less CPU on those threads, which is 2% of a broker's, and 1.5 ms more end to end. |
| Short turns for producers' threads too | At full `peak`, 14.0 and 13.4 ms against 15.5 and 12.3. |
| Whole-program optimisation, in one unit | 9% less broker CPU, but the generator beside it took 9% less too, so it may be nothing. The build took five minutes, not two. |

At twice `peak` the brokers take no more CPU than at `peak`, because each request carries twice as much. The cost is in requests and wake-ups, which these do not touch.
