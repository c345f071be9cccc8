"""Damaged checkpoints of the catalog are repaired from a peer (P1), whichever build restored the cluster."""

import os

import pytest

from cluster import WEIR, weir
from kits.old_disks import QUICK_SEALS, holds_within, kill_at_once, spoil_the_catalogs_checkpoint, status_of
from survivors import follow_the_advice, replace_disks
from traffic import Topic

PREVIOUS = os.environ.get("WEIR_PREVIOUS_BIN")
pytestmark = pytest.mark.skipif(not PREVIOUS, reason="this checkout lacks the earlier commits")


def revived_and_restored(cluster):
    """By the earlier build. The brokers are then of this one."""
    Topic(cluster).write(100)
    cluster.wait_sealed()
    voters = [cluster.brokers[id] for id in cluster.status()["catalog"]["replicas"]]
    replace_disks(*voters[: len(voters) // 2 + 1])
    follow_the_advice(voters[-1])
    cluster.wait_in_sync()
    kill_at_once(*cluster.brokers)
    for broker in cluster.brokers:
        broker.wipe()
    weir("restore", "--accept-data-loss", f"--config={cluster.dir}/broker-0.toml", executable=PREVIOUS)
    for broker in cluster.brokers:
        broker.command[0] = WEIR
        broker.restart()
    cluster.wait_in_sync()
    cluster.wait_for_all(lambda status: len(status["catalog"]["in_sync"]) == len(voters), "all the voters")
    return cluster


def assert_is_repaired(cluster, damaged):
    status, sound = cluster.status(), next(it for it in cluster.brokers if it not in damaged)
    cluster_id, voters = status["cluster"], len(status["catalog"]["replicas"])
    kill_at_once(*cluster.brokers)
    for broker in damaged:
        spoil_the_catalogs_checkpoint(broker.data_dir, cluster_id)
    for broker in cluster.brokers:
        broker.restart()

    def is_whole():
        return (status := status_of(sound)) and len(status["catalog"]["in_sync"]) == voters

    assert holds_within(15, is_whole), f"one disk has a good copy, and yet: {sound.status()['troubles']}"


def test_two_damaged_checkpoints_are_repaired_where_an_earlier_build_revived_and_restored(start_cluster):
    cluster = revived_and_restored(start_cluster(binary=PREVIOUS, shards=1, settings=QUICK_SEALS))
    assert_is_repaired(cluster, damaged=cluster.brokers[:2])
