"""A batch is called a duplicate only if it is one, and is then given its first copy's offset and time."""

import time

import pytest

from kits import record_requests as wire
from cluster import SMALL_LOG, wait_until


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
