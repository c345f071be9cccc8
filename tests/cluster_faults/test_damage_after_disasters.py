"""Damaged checkpoints of the catalog are repaired from a peer (P1), whatever disasters the cluster has behind it."""

import contextlib
import re
import time

import pytest

from cluster import wait_until, weir
from survivors import follow_the_advice, replace_disks
from traffic import Topic

SETTINGS = {"log.capacity": "96MiB", "seal.interval": "300ms"}
NAME = "a-topic-that-only-the-catalogs-checkpoint-names"


def spoil(broker, wanted):
    spoiled = 0
    for file in broker.data_dir.glob("segment-*"):
        with open(file, "r+b") as opened:
            for match in re.finditer(re.escape(wanted), opened.read()):
                opened.seek(match.start())
                opened.write(bytes([wanted[0] ^ 4]))
                spoiled += 1
    assert spoiled, "it is not on the disk"


@pytest.mark.parametrize("was_revived", [True])
def test_two_damaged_checkpoints_of_a_restored_catalog_are_repaired(start_cluster, was_revived):
    cluster = start_cluster(shards=1, settings=SETTINGS)
    topic = Topic(cluster, NAME)
    topic.write(100)
    cluster.wait_in_sync()
    if was_revived:
        replace_disks(*cluster.brokers[:2])
        follow_the_advice(cluster.brokers[2])
    topic.write(100)
    time.sleep(2)
    cluster.wait_sealed()

    brokers = cluster.brokers
    cluster.stop()
    for broker in brokers:
        broker.wipe()
    cluster.start("--restore")
    weir("resume", f"--dir={cluster.dir}")
    cluster.wait_in_sync()
    cluster.wait_for_all(lambda status: len(status["catalog"]["in_sync"]) == 3, "three voters")
    time.sleep(3)

    for broker in cluster.brokers:
        broker.kill()
    *damaged, sound = cluster.brokers
    for broker in damaged:
        spoil(broker, NAME.encode())
    for broker in cluster.brokers:
        broker.restart()

    def is_whole():
        with contextlib.suppress(OSError):
            return len(sound.status()["catalog"]["in_sync"]) == 3

    with contextlib.suppress(AssertionError):
        wait_until(is_whole, "the repair", seconds=30)
    assert is_whole(), f"one disk has a good copy of everything, and the status says: {sound.status()['troubles']}"
    topic.write(100)
