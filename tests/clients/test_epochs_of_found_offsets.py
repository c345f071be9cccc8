"""ListOffsets names the epoch of the record that it finds. Clients order their positions by epoch first."""

import contextlib
import signal
import uuid

import pytest

import raw_kafka
from cluster import SMALL_LOG, wait_until
from kits import record_requests as wire

RECORDS = 100


def is_listening(broker):
    with contextlib.suppress(ConnectionRefusedError), raw_kafka.connect(broker.kafka):
        return True


def history_under_an_earlier_leader(start_cluster):
    """Returns the bootstrap list, a topic, and the time of its first record. Each is a millisecond later."""
    cluster = start_cluster(brokers=1, shards=1, settings=SMALL_LOG)
    (broker,), topic, began = cluster.brokers, f"scans-{uuid.uuid4().hex[:8]}", wire.now() - 60_000
    wire.create_topic(broker.kafka, topic)
    connection = wire.Connection(broker.kafka)
    for serial in range(RECORDS):
        assert connection.produce(topic, 0, wire.batch(wire.record(b"a scan"), first=began + serial)).error == 0
    broker.kill(signal.SIGTERM)
    broker.restart()
    cluster.wait_in_sync()
    # Its port opens a moment later.
    wait_until(lambda: is_listening(broker), "its Kafka port")
    return broker.kafka, topic, began


@pytest.mark.weir_only
def test_a_search_by_time_gives_the_epoch_of_the_record_that_it_finds(start_cluster):
    address, topic, began = history_under_an_earlier_leader(start_cluster)
    connection = wire.Connection(address)
    found = wait_until(lambda: (it := connection.list_offset(topic, 0, began + 10)).error == 0 and it, "an answer")
    batch = wait_until(lambda: next(wire.batches(connection.fetch(topic, 0, found.offset).records), None), "the record")
    assert (found.offset, found.epoch) == (batch.base, batch.epoch)
