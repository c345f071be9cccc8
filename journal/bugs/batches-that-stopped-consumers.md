# Batches that stopped consumers

**How it showed.** Produce accepted batches at which stock consumers aborted, stopped, or skipped records in silence: gzip of two members, an LZ4 block that ends too soon after a match, a timestamp with bits beyond the 64th, and Java's snappy frame with another version.

**Cause.** The libraries that Weir validates with take more than the consumers' do.

**Fix.** A batch that arrives is read strictly, and these get INVALID_RECORD. So does a record whose attributes have the top bit, since kafka-python reads them as a varint, and one with a header name that is not UTF-8, at which kafka-python stopped for good. Searches by time read what is stored as leniently as before.
LZ4's last match is held to the rule of its own decoder, which counts from the end of the largest block. The format's stricter rule would refuse blocks that everybody reads.

Two more kinds were found by giving 22 odd encodings to all nine consumers, and are refused too. A gzip header's name or comment of over 511 bytes stopped franz-go, sarama and kafka-go. A record's size that was padded with a zero byte stopped sarama.

**Test.** `tests/clients/test_records.py`, and `what_some_consumer_could_not_read_is_refused_but_still_searched_where_it_is_stored`.

**Cost.** One more pass over the tokens of each LZ4 block, not measured. Kafka accepts some of these batches, and a Go or C program can put any bytes in a header's name. Those that are already stored still stop the same consumers, until they are trimmed away.
