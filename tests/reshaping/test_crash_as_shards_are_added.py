"""A crash needs only a majority, also in a shard that is new."""

import time

import pytest

from cluster import wait_until, weir
from kits.slow_links import settle, status_of, troubles_of, within

LOGS_ALONE = {"log.capacity": "256MiB", "seal.interval": "1h"}


@pytest.mark.parametrize("after", [0.15])
def test_a_new_shard_needs_only_a_majority_after_a_crash(start_cluster, after):
    """Broker 2 hangs for good just as shards are added. Broker 1 crashes, and is back at once with its disk and its mark."""
    cluster = start_cluster(shards=3, settings=LOGS_ALONE)
    settle(cluster)
    asked = cluster.brokers[cluster.status()["catalog"]["leader"]]
    crashed, hung = [it for it in cluster.brokers if it is not asked]
    hung.pause()
    weir("add-shards", "--total=6", "--no-wait", f"--admin={asked.admin}")
    time.sleep(after)
    crashed.kill()
    crashed.restart()

    wait_until(lambda: (status_of(crashed) or {}).get("caught_up"), "the broker to be back")
    leaderless = lambda: [it["id"] for it in asked.status()["shards"] if it["leader"] not in [asked.id, crashed.id]]
    within(30, lambda: not leaderless())
    assert not leaderless(), f"two of three brokers are up, and {troubles_of(asked)}"
