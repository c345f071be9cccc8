# One rule for requests that their client has given up

**The problem.** When a link is cut, a client gives up its connection, repeats its request elsewhere, and carries on. Its kernel still has the first copy, and sends that for up to a minute or two.
The independent testers of late requests and of the record showed seventeen ways in which such a copy did harm. It ended the next transaction, trimmed later records, brought back a right, undid a rewind, or fenced a producer.
Weir had five guards against late requests. All of them dated a request by its arrival, or looked for a hang-up that had already come.

## The options

| rule | verdict |
|---|---|
| Do nothing if the connection has been closed. | Weir did that for admin requests. The end of the stream came with 0 of 120 late copies, since TCP sends it only once the copy is acknowledged. |
| Do nothing on a connection that has been silent since before the term. | A trim did harm with no election, and any broker takes changes of the catalog. |
| Give each kind of request a version. | Stock clients send none. |
| Send a byte of TCP's urgent data. | It would be invisible to the client, and would pass under TLS. But some firewalls clear the flag, and the byte then corrupts the stream. It was not built. |
| After a second's silence, send the next answer's first byte ahead, and wait for its acknowledgement. | The tester's model of it passed every case. A closed socket answers new data with a reset. |
| **Begin only if the client has acknowledged something that was written in the last second.** | This was built. It sends that byte only if there is nothing else to acknowledge. |

The last rule measures what the broker knows, and not the gaps in what arrives. So it needs no notion of requests that "came together". It also covers a request that waited behind a fetch or through a pause, and one that is the first on its connection.
It adds no threshold: the second is `PROMPT_WITHIN`, within which no stock client gives up. Its only timer paces the looks at the kernel, which announces no acknowledgement.

Three details came from thinking through the ways in which an acknowledgement can lie.

- **The kernel's own time of its last sending would have been simpler, and is wrong.** A closed socket acknowledges a second copy of what it already has. So the time is that of the first write.
- **The probe itself can meet a cut.** If its acknowledgement takes over a second and TCP has sent anything again, a second byte is sent, which is 0 in every answer under 64 KiB. If that fares no better, the connection is closed. A client that is only far away is served.
  At first the connection was closed at once, and an independent tester showed that a hiccup of 1.2 s then failed a waiting client's call.
- **A proxy may close only its own direction,** and then still acknowledges. So the connection must also be open once all is acknowledged.
  That is not enough if over about 6 KB are queued before the end of the stream, as the same tester showed behind the front. So the front now ends a half-closed connection after a second without progress.
  `option nolinger` worked too, but would reset clients that have answers to read. Another client or proxy that half closes behind such a queue is not covered.

## What it does not cover

A proxy that stays connected acknowledges for a client that has gone. So all the earlier guards stay, for such proxies and for clients that give up within a second. One was added, because a late ending loses committed records:
a connection that a coordinator served in an earlier term is closed if it brings a classic EndTxn. Whoever still waits there asks again. KafkaJS is spared, since it never repeats an ending.

An answer of over 16 MiB cannot follow a probe, since its first byte is not 0, nor one of over 64 KiB a second probe. Its connection is closed after the change is made. Only a very wide CreateTopics or DeleteAcls has such an answer.

Produces and classic heartbeats are exempt. The admin port was left out at first, and the independent tester of the record showed a late order there. It now sends the first byte of its answer ahead of every POST.

## The cost

These are medians in ms of librdkafka's calls, at three brokers on loopback. The machine was crowded, and the new build was a debug one, so they are upper bounds.

| call | 9356b53c | with the rule |
|---|---|---|
| a commit, one after another | 1.4 | 1.3 |
| a transaction, one after another | 5.1 | 5.6 |
| a commit after 1.3 s of silence | 1.7 | 2.3 |
| a transaction after 1.3 s of silence | 8.0 | 10.8 |

On a real network, the first change after a second's silence takes one more round trip. A client's kernel may also delay its acknowledgement by 40 ms, which did not show in these 30 calls. A busy connection makes two system calls a second.
