"""Waits for a cluster to be whole, restarts it with other settings, and fills its log."""

import os
import time

import raw_kafka as kafka
from cluster import wait_until
from kits.old_disks import status_of
from kits.record_requests import Connection


def is_whole(broker):
    """It has caught up, and every log has a leader and all its replicas in sync."""
    if not (status := status_of(broker)):
        return False
    logs = [status["catalog"], *status["shards"]]
    return status["caught_up"] and all(it["leader"] is not None and {*it["in_sync"]} == {*it["replicas"]} for it in logs)


def settle(cluster):
    """Waits until all is well, and each shard is led by its preferred leader."""

    def is_settled(status):
        return not status["troubles"] and all(it["leader"] == it["replicas"][0] for it in status["shards"])

    wait_until(lambda: all(map(is_whole, cluster.brokers)), "the cluster to be whole")
    cluster.wait_for_all(is_settled, "all to be well")


def restart_with(cluster, *settings):
    settle(cluster)
    for broker in cluster.brokers:
        broker.kill()
    for broker in cluster.brokers:
        broker.command = [*broker.command, *(f"--set={setting}" for setting in settings)]
        broker.restart()
    settle(cluster)


def fill_log(cluster, topic, leaving):
    """Writes to shard 0, which must not be sealing, until it has room for about so many more bytes of records."""

    def write(size):
        assert kafka.produce(cluster.leader(), topic, 0, kafka.batch(kafka.record(os.urandom(size)))) == 0

    def fullness():
        time.sleep(0.3)
        return cluster.status()["shards"][0]["fullness"]

    before = fullness()
    for _ in range(10):
        write(500_000)
    quota = 5_000_000 / (fullness() - before)
    # A heavy user may not write the last 0.5% of a log.
    while (extra := int((0.88 - fullness()) * quota - max(leaving, 0.0055 * quota))) > 10_000:
        for _ in range(max(1, extra // 2_000_000)):
            write(min(extra, 1_000_000))
    if (extra := int((0.88 - fullness()) * quota) - leaving) > 20_000:
        with Connection(cluster.leader().kafka, client_id="light") as light:
            assert light.produce(topic, 0, kafka.batch(kafka.record(os.urandom(extra))))[0] == 0
