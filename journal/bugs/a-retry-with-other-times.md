# A retry whose records had other times was stored twice

**How it showed.** KafkaJS sent one message with a timestamp and one without, and the answer was lost. Both were stored twice.

**Cause.** [The fingerprint](other-records-under-the-same-sequence.md) covered each record's time, as its distance from the batch's first. KafkaJS dates a message that has none at each attempt. Any other client that did so would have got error 45.

**Fix.** The fingerprint covers only what follows the time in each record.

**Test.** `test_a_retry_whose_records_have_other_times_is_stored_once`, in `tests/clients/test_kafkajs_producers.py`.

**Cost.** One hash for each record of an idempotent batch, and not one for the batch. It was not measured.
