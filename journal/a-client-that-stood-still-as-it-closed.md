# A Java client that stands still as it closes has its deletion obeyed twice

**How it shows.** It was found by reading, and then by a socket that closes as Java does. It left a deletion's answer unread, closed for writing, and closed altogether a second later. The topic was created again, and the repeat deleted it.
It was not seen with Java itself, which would have to give up just as the answer comes, and then pause between those two steps. This is still open.

**Cause.** [A broker waits 100 ms for Java's reset](a-connection-that-ended-after-its-answer.md). Until that comes, it has seen one FIN and every byte acknowledged, just as from a tool that heard its answer and exited.

**What was considered.** None of these was built.

| cure | what speaks against it |
|---|---|
| Wait longer. | A longer pause still gets through, and a script that deletes, creates and deletes within that time is refused. |
| Send one more byte, which a closed socket answers with a reset. | A proxy acknowledges it for a client that has exited, so behind one every such script would be refused. |
| Keep the socket for two minutes, and doubt the deletion again if a reset comes. | It could work on a direct link. But the log has forgotten the deletion by then, so it takes a new command, which races with the repeat. And a proxy that passes on a half close would never see the broker's. |

**Test.** `test_so_does_one_whose_client_stood_still_before_that_reset`, which is expected to fail.
