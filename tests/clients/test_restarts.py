"""A broker goes only once its clients can do without it, and leads again only once they would try it."""

import signal
import time

import pytest

from cluster import SMALL_LOG, wait_until
from stock import CLIENTS
from topic import Topic

pytestmark = pytest.mark.weir_only


def leads(broker):
    return broker.id in [shard["leader"] for shard in broker.status()["shards"]]


def test_a_stopping_leader_stays_until_franz_go_may_read_metadata_again(start_cluster):
    (franz_go,) = [it for it in CLIENTS if it.name == "franz-go"]
    cluster = start_cluster(settings=SMALL_LOG)
    cluster.wait_in_sync()
    with Topic(cluster.bootstrap).create() as topic:
        producer = topic.start(franz_go, "produce")
        assert not topic.send(producer, topic.new_records(2000))
        wait_until(lambda: leads(cluster.brokers[0]), "its lead")
        told_at = time.monotonic()
        cluster.brokers[0].kill(signal.SIGTERM)
        assert time.monotonic() - told_at >= 5
        assert "stopped cleanly" in cluster.logs()
        assert not topic.send(producer, topic.new_records(100))
        cluster.brokers[0].restart()
        topic.check_stored(franz_go)


def test_a_lead_returns_only_after_librdkafkas_longest_backoff_for_that_absence(start_cluster):
    cluster = start_cluster(settings=SMALL_LOG)
    cluster.wait_in_sync()
    absent = cluster.brokers[0]
    wait_until(lambda: leads(absent), "its lead")
    absent.kill()
    time.sleep(5)
    started_at = time.monotonic()
    absent.restart()
    cluster.wait_in_sync()
    wait_until(lambda: leads(absent), "its lead to return")
    assert time.monotonic() - started_at >= 7
