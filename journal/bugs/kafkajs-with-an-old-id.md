# KafkaJS with an id from before the upgrade was refused for good

**How it showed.** An idempotent KafkaJS producer ran through `weir upgrade finish`. One partition of a request was refused, and its next send to the other got error 45.

**Cause.** [KafkaJS is known by its id and its batches together](clients-mistaken-for-kafkajs.md), and an id from before cluster version 4 says nothing.

**Fix.** The catalog notes where the old ids end. For those the batch decides alone. To make up for that, any batch is taken for KafkaJS's only on a connection that has
sent no ApiVersions but KafkaJS's. That keeps out old releases of librdkafka, which send it on every connection.

**Test.** `test_kafkajs_with_an_old_id_goes_on_after_one_partition_of_a_request_is_refused`.

**Cost.** One number in the catalog. Until it is restarted, another nameless client that sends Produce v7 with leader epoch 0 is taken for KafkaJS, however it asked for its id.
