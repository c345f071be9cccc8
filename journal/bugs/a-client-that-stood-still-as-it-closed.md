# A Java client that stands still as it closes has its deletion obeyed twice

**How it shows.** It was found by reading, and then by a socket that closes as Java does. It left a deletion's answer unread, closed for writing, and closed altogether a second later. The topic was created again, and the repeat deleted it.
It was not seen with Java itself, which would have to give up just as the answer comes, and then pause between those two steps.

**Cause.** [A broker waits 100 ms for Java's reset](a-connection-that-ended-after-its-answer.md). Until that comes, it has seen one FIN and every byte acknowledged, just as from a tool that heard its answer and exited.

**Fix.** No end of a Java program's connection frees the name for that same client any more. [Its correlation ids tell it from a new one](a-connection-that-ended-after-its-answer.md#behind-a-proxy-that-closes-in-order), at the cost that is given there.
What looks like one of Kafka's tools is left out, since those then failed. That stays a known issue.

**What was tried before.** Two cures were built. Each made the test pass, and neither was kept.

- *Refuse every second deletion.* [Kafka's own tools then fail](a-connection-that-ended-after-its-answer.md).
- *Send one more byte after those 100 ms.* A socket that is closed altogether answers with a reset, and one that stands still acknowledges it.
  On a direct link `kafka-topics`, `kafka-consumer-groups` and the Streams reset tool still worked. But a proxy acknowledges the byte for a tool that has exited.
  Behind a plain TCP relay that passes on a half close, `kafka-topics --delete` failed on a topic that had been created again, and so did two more runs. Without the byte none failed.

**What was tried for the tools.** The broker kept the socket for two minutes, looked at it every millisecond, and had the log doubt the deletion again if a reset came. The name was used again while the client stood still.

| the repeat came | of 20, obeyed |
|---|---|
| 50 ms after the reset | none |
| at once, as from a client whose pause before a retry is over by then | 12 |
| 50 ms after it, through a relay that passes on a half close but no reset | 20 |

So it only narrows the race, and holds a socket for two minutes after each such tool. It was not kept.

**What was only considered.**

| cure | what speaks against it |
|---|---|
| Wait longer. | A longer pause still gets through, and a script that deletes, creates and deletes within that time is refused. |
| Send bytes for a while, until a proxy passes the reset on. | A client that wakes in that while resets too, and is obeyed. A script behind a slower proxy is refused. |

**Test.** `test_a_repeated_topic_deletion_is_refused_if_the_client_stood_still_between_its_close_and_its_reset`.
