# KafkaJS misread two aborts that overlap

**How it showed.** The independent tester of reports found it. KafkaJS skipped a committed record, or read an aborted one, when a response began inside two aborted transactions.

**Cause.** KafkaJS takes one entry off the list of aborts for each record. Weir sorted that list by first offset, so KafkaJS could learn of the second abort after its record or its marker.

**Fix.** The list is in the order of each transaction's first batch or marker in the response. Every batch belongs to one transaction, so each entry is taken in time. All clients get that order: Kafka's own is by marker, so the others sort the list.

**Test.** `aborts_are_listed_in_the_order_in_which_a_reader_meets_them`. The simulator required a list that is sorted. It now filters each response both as KafkaJS does and as the others do, and requires the same result.

**Cost.** One more walk over the batches of a partition that has aborts.
