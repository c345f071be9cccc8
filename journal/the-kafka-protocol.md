# Serving Kafka's protocol: pipelining, decoding by hand, and memory

A broker has to take 60,000 small produces and 10,000 fetches a second from 40,000 connections, and
any of those connections may be hostile. The alternatives below were reasoned about, not built; the
figures are of what was built.

## Only produces overtake
Running every request as soon as it is read needs a rule for the order of commits and admin calls,
and a limit on how many pipelined fetches may each hold a large response. Starting all but produces
only at the front of the connection's queue needs neither, and the connection polls one future
however many wait. The price is Kafka's own: a parked fetch delays the commit behind it.

## One copy out of the thread's read buffer
A buffer for each connection is gigabytes at 40,000. Cutting frames from a shared buffer saves a
copy of a few hundred bytes, but a produce that waits for a full log would pin the whole buffer, and
the budget would no longer describe memory. So each read is copied out at its exact size.

## By hand: Produce, Fetch, and Metadata's response
`kafka-protocol` builds a tree of vectors and copies records. The rest goes through it, behind a
buffer that understates what remains, because that is the number it checks counts against. The
tests decode every hand-written response with it, encode that again, and compare bytes.

Time from request bytes to response bytes, without sockets, with a node that answers at once; three
runs of a release build on a busy machine. Allocations include the fake node's (two for a produce).

| request | time | allocations |
|---|---|---|
| produce, one batch of 150 bytes, validated | 0.5-0.9 µs | 5 |
| produce, three batches | 0.8-1.1 µs | 5 |
| empty fetch of 11 partitions | 1.3-1.7 µs | 14 |
| empty fetch of 400 partitions | 22-23 µs | 19 |
| Metadata of 4,000 partitions | 190-220 µs | 33 |

An idle connection keeps 1.6 KB, and 40 KB more with a fetch session of 400 partitions. Over TCP,
`strace` counted 5,001 reads and 5,000 writes for 5,000 produces. Metadata has no cache: each
shard's bytes are encoded once a request and copied for its partitions, which is cheap enough until
thousands of clients a second ask for everything.

## A full budget must not stop the innocent
"Stop reading when the thread is full" deadlocks as soon as half-read frames are what fills it.
Reserving a frame's claimed size up front cures that, but lets eight bytes reserve 100 MiB. So only
bytes that arrived are counted, each connection has 16 KiB that need no permission, one at a time
may overdraw to finish a frame, and a client that sits on memory for 3 s is cut off, but only while
the budget is full. That last rule can also close an honest client whose large frame we ourselves
stopped reading; nothing of that frame was written, and it sends it again.

A wrong guess: a fetch's size was first fixed from the room that was free when it *began*. Readers
that all begin to wait on an empty budget are all granted the most, and together fill it.
`many_readers_of_history_leave_room_for_a_producer` fails on that version. Cold records are now cut
to the room that there is when they arrive, and responses aim for only half of the budget. Records
from the tail are still sized when the fetch begins.

## Whose turn it is in a fetch session
Moving on past the last partition served starves one whose batch exceeds its own limit, since such
a batch is only ever sent first. Moving on by one place makes a partition wait hundreds of rounds.
The next round starts at the first partition that had records and got none.

## Choices that no real client has confirmed yet
- A replication factor below the cluster's is granted, with more copies than were asked for: many
  clients insist on sending a number, usually 1. A higher one is refused.
