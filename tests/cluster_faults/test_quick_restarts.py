"""A broker that restarts is not called a second process."""

import contextlib
import struct

import pytest

import raw_kafka as kafka
from cluster import wait_until
from kits.slow_links import is_whole, troubles_of, within

LOGS_ALONE = {"log.capacity": "256MiB", "seal.interval": "1h"}


def answers_metadata(broker):
    with contextlib.suppress(ConnectionRefusedError):
        return kafka.exchange(broker.kafka, kafka.frame(kafka.METADATA, 1, struct.pack(">i", -1))) is not None


@pytest.mark.parametrize("apart", [0.8])
def test_a_restart_while_a_peer_is_paused_is_not_taken_for_a_duplicate(start_cluster, apart):
    cluster = start_cluster(shards=1, settings=LOGS_ALONE)
    _, restarted, paused = cluster.brokers
    for round in range(20):
        wait_until(lambda: all(map(is_whole, cluster.brokers)), "the cluster to be whole")
        paused.pause()
        restarted.kill()
        restarted.restart()
        wait_until(lambda: answers_metadata(restarted), "the broker to serve again")
        paused.resume()
        said = within(apart, lambda: "duplicate" in (it := troubles_of(restarted) + troubles_of(paused)) and it)
        assert not said, f"in round {round}: {said}"
