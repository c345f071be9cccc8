"""A batch is called a duplicate only if it is one, and is then given its first copy's offset and time."""

import os
import time
import uuid

import pytest

from kits import record_requests as wire
from cluster import SMALL_LOG, wait_until


def test_a_duplicate_is_acknowledged_with_the_time_of_its_record(start_cluster):
    bootstrap = os.environ.get("KAFKA_BOOTSTRAP") or start_cluster(brokers=1, settings=SMALL_LOG).bootstrap
    topic = f"scans-{uuid.uuid4().hex[:8]}"
    connection = wire.Connection(wire.create_topic(bootstrap, topic, message_timestamp_type="LogAppendTime")[0])
    batch = wire.batch(wire.record(b"a scan"), sequence=(7, 0, 0))
    first = connection.produce(topic, 0, batch)
    time.sleep(0.5)
    retry = connection.produce(topic, 0, batch)
    (stored,) = wire.batches(connection.fetch(topic, 0, 0).records)

    assert (first.error, first.base, first.append_time) == (0, 0, stored.max_timestamp)
    assert (retry.error, retry.base) == (0, 0)
    assert retry.append_time == stored.max_timestamp, f"it is {retry.append_time - stored.max_timestamp} ms late"


@pytest.mark.weir_only
@pytest.mark.parametrize("clock", ["CreateTime", "LogAppendTime"])
def test_other_records_under_the_same_sequence_are_not_acknowledged(start_cluster, clock):
    cluster = start_cluster(brokers=1, settings=SMALL_LOG | {"seal.interval": "1s"})
    wire.create_topic(cluster.bootstrap, "scans", message_timestamp_type=clock)

    def send(value):
        """Each attempt is built anew, and so has a time of its own."""
        time.sleep(0.01)
        batch = wire.batch(wire.record(value), sequence=(7, 0, 0))
        return wire.Connection(cluster.bootstrap).produce("scans", 0, batch)

    first = send(b"scan 1")
    assert (send(b"scan 2").error, send(b"scan 1")) == (45, first)

    # The same from a checkpoint.
    cluster.wait_sealed()
    (broker,) = cluster.brokers
    broker.kill()
    broker.restart()
    cluster.wait_in_sync()
    wait_until(lambda: send(b"scan 1").error == 0, "the broker to serve")
    assert (send(b"scan 2").error, send(b"scan 1")) == (45, first)
