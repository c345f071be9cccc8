# Retention for records with no usable date

**The problem.** A van whose clock is unset dates its scans 1970. Retention moved the log start to the very first young record, so those scans went
within seconds of their seal. In the reproduction, five of a batch's ten records were deleted, though the other five were new. Kafka goes by a whole
segment's highest timestamp, which hides the fault.

**The rule.** Retention by time now takes whole batches, and a record that is dated before 2000 ages from its arrival. The first half needs no
new state. For the second, the time of arrival must be kept somewhere. Only the last option was built; the others were reasoned about.

| option | why not |
|---|---|
| Refuse such batches. | The van would lose its scans all the same, and applications that store old dates would stop. |
| Raise the highest timestamp in the batch's header, as is done when no record has one. | Searches by time trust that header. They would give wrong offsets for such records, or read every such batch of the partition. |
| Keep the time of its seal for every extent, and read an extent that has expired by its dates but not by that. | Every backfill of old records would have to be downloaded before it could expire, at 8 MB/s. |
| Look at the headers while sealing. | A header shows only the first and the highest timestamp, so a record in the middle is missed. To inflate every batch again costs as much as validating it. |
| **Note the arrival during validation, and carry it beside the batch.** | Chosen. |

Validation reads every timestamp anyway. The time goes into the batch's row in the log, and from there into a column of the index that is left out
when no row has one. So other records cost no stored byte, the batch stays as it was sent, and searches by time are unchanged.

An extent keeps only its latest arrival, so such a record may stay up to one `seal.interval` longer. Records that came before cluster version 5 have no
arrival, and expire by their dates.
