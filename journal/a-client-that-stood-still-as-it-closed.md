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

**What was only considered.**

| cure | what speaks against it |
|---|---|
| Wait longer. | A longer pause still gets through, and a script that deletes, creates and deletes within that time is refused. |
| Send bytes for a while, until a proxy passes the reset on. | A client that wakes in that while resets too, and is obeyed. A script behind a slower proxy is refused. |
| Keep the socket for two minutes, and doubt the deletion again if a reset comes. | It could work on a direct link. But the log has forgotten the deletion by then, so it takes a new command, which races with the repeat. And a proxy that passes on a half close would never see the broker's. |

**Test.** `test_so_does_one_whose_client_stood_still_before_that_reset`.
