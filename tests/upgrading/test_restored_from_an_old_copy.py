"""A restore from a copy of the bucket uses no offset again (P3), whichever version the copy is of."""

import os
import shutil

import pytest

from cluster import WEIR, weir
from kits.old_disks import QUICK_SEALS
from survivors import follow_the_advice, replace_disks
from traffic import Topic

PREVIOUS = os.environ.get("WEIR_PREVIOUS_BIN")
pytestmark = pytest.mark.skipif(not PREVIOUS, reason="this checkout lacks the earlier commits")


def test_a_copy_of_the_previous_version_that_is_older_than_a_revival_uses_no_offset_again(start_cluster, tmp_path):
    cluster = start_cluster(binary=PREVIOUS, shards=1, settings=QUICK_SEALS)
    topic = Topic(cluster, partitions=1)
    topic.write(10)
    cluster.wait_sealed()
    sealed = dict(topic.acknowledged[0])
    cluster.bucket.kill()
    shutil.copytree(cluster.bucket.dir, tmp_path / "copy")
    cluster.bucket.restart()
    replace_disks(*cluster.brokers[:2])
    follow_the_advice(cluster.brokers[2])
    topic.write(10)
    used = set(topic.acknowledged[0])

    for process in [*cluster.brokers, cluster.bucket]:
        process.kill()
    for broker in cluster.brokers:
        broker.wipe()
    shutil.rmtree(cluster.bucket.dir)
    shutil.move(tmp_path / "copy", cluster.bucket.dir)
    cluster.bucket.restart()
    weir("restore", "--accept-data-loss", "--skip-missing", f"--config={cluster.dir}/broker-0.toml")
    for broker in cluster.brokers:
        broker.command[0] = WEIR
        broker.restart()
    cluster.wait_in_sync()
    kept = topic.read()[0]
    assert kept.items() <= sealed.items() and topic.bounds(0) == (0, len(kept))
    weir("resume", f"--admin={cluster.brokers[0].admin}")
    topic.acknowledged[0].clear()
    topic.write(10)
    assert used.isdisjoint(topic.acknowledged[0]), "offsets are given out twice"
    cluster.wait_sealed()
    assert topic.read() == {0: kept | topic.acknowledged[0]}
