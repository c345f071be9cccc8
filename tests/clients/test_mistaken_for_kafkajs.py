"""A client that asks for its producer id as KafkaJS does keeps every check of its sequence numbers."""

import struct

import pytest

import raw_kafka
from cluster import SMALL_LOG, wait_until
from kits import record_requests as wire
from raw_kafka import sized

INIT_PRODUCER_ID = 22
OUT_OF_ORDER = 45
TAKEN_FOR_KAFKAJS = pytest.mark.xfail(
    strict=True, raises=pytest.RaisesExc(AssertionError, match="after a gap"), reason="nothing tells such a client from KafkaJS"
)


@pytest.mark.weir_only
@pytest.mark.parametrize(("version", "leader_epoch"), [(8, 0), (7, -1), (5, 0), pytest.param(7, 0, marks=TAKEN_FOR_KAFKAJS)])
def test_a_client_that_only_begins_like_kafkajs_has_gaps_and_repeats_refused(start_cluster, version, leader_epoch):
    cluster = start_cluster(brokers=1, settings=SMALL_LOG)
    wire.create_topic(cluster.bootstrap, "scans")
    connection = wire.Connection(cluster.bootstrap)

    def ask_for_an_id():
        _, error, producer, epoch = connection.ask(INIT_PRODUCER_ID, 1, struct.pack(">hi", -1, 60_000)).take("ihqh")
        return None if error else (producer, epoch)

    producer = wait_until(ask_for_an_id, "a producer id")

    def send(sequence):
        """Returns the error and the offset."""
        batch = wire.batch(wire.record(b"scan %d" % sequence), sequence=(*producer, sequence))
        batch = batch[:12] + struct.pack(">i", leader_epoch) + batch[16:]
        body = wire.by_topic([("scans", 0)], lambda index: struct.pack(">i", index) + sized(batch))
        answer = connection.ask(raw_kafka.PRODUCE, version, struct.pack(">hhi", -1, -1, 10_000) + body)
        answer.take("i"), answer.string(), answer.take("ii")
        return answer.take("hq")

    wait_until(lambda: send(0) == (0, 0), "the first batch to be stored")
    assert [send(sequence) for sequence in range(1, 10)] == [(0, offset) for offset in range(1, 10)]
    assert send(9) == (0, 9)
    assert send(20)[0] == OUT_OF_ORDER, "a batch after a gap"
    assert send(1)[0] == OUT_OF_ORDER, "a repeat of an old batch"
    assert send(10) == (0, 10)
    stored = wire.batches(connection.fetch("scans", 0, 0).records)
    assert {struct.unpack_from(">qh", batch.data, 43) for batch in stored} == {producer}
