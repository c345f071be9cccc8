# Copying a large catalog to a peer in parts

A checkpoint went to a peer as one message, and a frame holds 512 MiB. The catalog takes up to 9 KB for each aged partition, so
from about 60,000 of the 200,000 that are accepted, no broker could join or be replaced. Below that it was merely harmful. The node's thread
checksummed and decoded the whole of it, and the log's thread checksummed and wrote it, while producers waited.

## Options, all but the last only reasoned about

| option | against |
|---|---|
| A larger frame | It cures the limit and makes the stalls longer. The leader also sends the checkpoint again every 900 ms. |
| Fewer partitions | The stalls stay. |
| Fetch the archive's snapshot from the bucket | A broker could not rejoin while the bucket is down. |
| Cut messages up in the transport | The disk's stall stays, and the simulator would not run it. |
| **The receiver asks for parts** | One more state machine |

Three kinds of message carry a checkpoint: a leader's, a rejoin's and a repair's. Each now only *offers* a large one. The receiver
downloads it, and then handles the message as if it had just come whole, so none of the three changed. It asks for the next 512 KiB when its disk has
kept up, which paces the copy with no setting. The sender keeps the offered bytes while they are being asked for, or a log that is truncated
more often than a download takes would never be copied. In the simulator a part is about a kilobyte, so nearly every copy there is made in parts.

Each part goes to disk as it comes, and the entry's header is written last, with a checksum that was worked out on the way. A job decodes the catalog,
and the entries behind it wait.

## Measured

Once, with a debug build on a machine that was heavily overloaded: `test_a_broker_that_lost_its_disk_gets_a_catalog_of_200_000_partitions` with 130 rounds of 200,000 partitions. A wiped broker was
ready in 8.8 s, and the slowest of 303 acknowledgements meanwhile took 106 ms. Its log then owned 1,664 MiB, which means a catalog of over 550 MiB; the size was not read directly.
Building that catalog took twelve minutes, so the suite runs four rounds, which the old code would have passed too.

## The limits and the quotas

Checkpoints count against the log at their true size, and room is held back for the largest to be written again. A catalog is written afresh once its log has
grown by a quarter of its size, and its quota may be 1 GiB, where a catalog of 1.8 GB would have been written after every 16 MiB.
A broker whose checkpoints take a quarter of its log adds no partitions. Refusing by the size that partitions *will* have would be safer, but would allow
a log of 64 MiB under a thousand, nearly all of which never grow old.
