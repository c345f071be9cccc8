"""A shard has three replicas, or as many as there are brokers if that is fewer, however the cluster began."""

import pytest

from cluster import wait_until, weir
from kits.old_disks import LOGS_ALONE, holds_within, join, status_of, troubles_of
from traffic import Topic


def grow(cluster, to):
    while len(cluster.brokers) < to:
        join(cluster)
    cluster.wait_for_all(lambda it: len(it["catalog"]["in_sync"]) == 3, "the catalog to grow")
    has_three = lambda: all(len(it["in_sync"]) == 3 for it in cluster.status()["shards"])
    return holds_within(20, has_three)


@pytest.mark.parametrize("founded_with", [1, 2])
def test_shards_get_three_replicas_once_there_are_three_brokers(start_cluster, founded_with):
    cluster = start_cluster(brokers=founded_with, settings=LOGS_ALONE)
    has_three = grow(cluster, 3)
    said = weir("status", f"--dir={cluster.dir}")
    assert has_three, f"three brokers are up, and the shards still have fewer replicas:\n{said}"


def test_one_lost_disk_of_three_costs_a_grown_cluster_no_record(start_cluster):
    cluster = start_cluster(brokers=1, settings=LOGS_ALONE)
    grow(cluster, 3)
    topic = Topic(cluster)
    topic.write(1000)
    assert not cluster.status()["troubles"]

    lost = cluster.leader()
    lost.kill()
    lost.wipe()
    lost.restart()
    other = cluster.brokers[lost.id - 1]
    holds_within(20, lambda: (status_of(lost) or {}).get("caught_up"))
    found = sum(map(len, topic.read(seconds=20).values()))
    assert found == topic.count(), f"{found} of {topic.count()} are left: {troubles_of(other)}"


def test_the_status_says_so_while_a_shard_lacks_replicas(start_cluster):
    cluster = start_cluster(brokers=1, shards=1, settings=LOGS_ALONE)
    first, second = cluster.brokers[0], join(cluster)
    wait_until(lambda: len(first.status()["brokers"]) == 2, "it to register")
    status = first.status()
    is_short = len(status["shards"][0]["members"]) == 1
    assert not is_short or "has 1 of its 2 replicas" in " ".join(status["troubles"])
    wait_until(lambda: second.id in first.status()["shards"][0]["in_sync"], "the second replica")
    wait_until(lambda: not troubles_of(first), "all to be well")
