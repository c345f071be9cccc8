"""Repairs, moves, restores and upgrades get done over a bucket with a p99 of 2 s. Restarts are in test_sealing.py."""

import json
import signal

import pytest

from cluster import http, wait_until, weir
from kits.founding_by_hand import Site
from traffic import Topic

SETTINGS = {"log.capacity": "128MiB", "seal.interval": "1s"}
SLOW = {"latency_ms": {"p50": 200, "p99": 2000}}


@pytest.fixture
def start_over_a_slow_bucket(start_cluster):
    def start(*flags, **options):
        cluster = start_cluster(*flags, settings=SETTINGS, **options)
        topic = Topic(cluster, partitions=1)
        cluster.wait_in_sync()
        cluster.bucket.set_faults(**SLOW)
        topic.write(100)
        return cluster, topic

    return start


def assert_goes_on(cluster, topic):
    topic.write(100)
    cluster.wait_sealed()
    topic.check()


def test_a_replica_is_rebuilt(start_over_a_slow_bucket):
    cluster, topic = start_over_a_slow_bucket("--set=repair.after=5s", brokers=4, shards=1)
    lost = cluster.leader()
    lost.kill()
    others = {it.id for it in cluster.brokers if it is not lost}
    cluster.wait_for_all(lambda status: set(status["shards"][0]["in_sync"]) == others, "the repair")
    assert_goes_on(cluster, topic)


def test_a_partition_is_moved(start_over_a_slow_bucket):
    cluster, topic = start_over_a_slow_bucket("--set=balance.partitions=false", shards=2)
    shard = lambda: json.loads(http(f"{cluster.brokers[0].admin}/v1/topics/{topic.name}/shards"))[0]
    to = 1 - shard()
    weir("move", f"--topic={topic.name}", "--partition=0", f"--to={to}", "--no-wait", f"--dir={cluster.dir}")
    wait_until(lambda: shard() == to, "the move", seconds=240)
    assert_goes_on(cluster, topic)


def test_an_upgrade_is_finished(start_over_a_slow_bucket):
    cluster, topic = start_over_a_slow_bucket("--set=tuning.newest_version=6", shards=1)
    for broker in cluster.brokers:
        broker.kill(signal.SIGTERM)
        broker.command.append("--set=tuning.newest_version=999")
        broker.restart()
        cluster.wait_in_sync()
    cluster.wait_for_all(lambda status: all(it["knows_version"] > 6 for it in status["brokers"]), "every broker to register")
    assert json.loads(weir("upgrade", "finish", "--json", f"--dir={cluster.dir}"))["to"] > 6
    assert_goes_on(cluster, topic)


def test_a_cluster_is_restored(tmp_path):
    with Site(tmp_path) as site:
        topic = Topic(site.found(), partitions=3)
        topic.write(100)
        site.wait_sealed()
        site.lose_every_disk()
        site.bucket.set_faults(**SLOW)
        site.run("restore", "--accept-data-loss")
        site.start().wait_in_sync()
        weir("resume", site.admin())
        topic.write(100)
        site.wait_sealed()
        assert topic.read() == topic.acknowledged
