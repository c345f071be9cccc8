"""A broker without a catalog borrows the archive's for a revival. That costs no record either (P1)."""

import contextlib
import shutil
import subprocess
import time

import pytest

from cluster import WEIR, wait_until
from kits.old_disks import (
    LOGS_ALONE,
    QUICK_SEALS,
    holds_within,
    spoil_the_catalogs_checkpoint,
    status_of,
    troubles_of,
)
from traffic import Topic

from survivors import revival_command

@contextlib.contextmanager
def reviving(broker):
    wait_until(lambda: "weir revive --catalog" in troubles_of(broker), "the advice")
    command = [WEIR, *revival_command(broker, "--catalog")]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as revival:
        try:
            yield revival
        finally:
            revival.kill()


def is_led(broker):
    status = status_of(broker)
    return status and status["caught_up"] and status["catalog"]["leader"] is not None


def swap_the_bucket(bucket, folder):
    bucket.kill()
    aside = folder.with_name("aside")
    bucket.dir.rename(aside)
    folder.rename(bucket.dir)
    aside.rename(folder)
    bucket.restart()


@pytest.mark.parametrize("lacks", ["a topic", "seals"])
def test_a_catalog_is_not_revived_from_an_old_copy_of_the_bucket(start_cluster, tmp_path, lacks):
    """A survivor that has its own catalog refuses such a bucket too."""
    cluster = start_cluster(brokers=1, shards=1, settings=QUICK_SEALS if lacks == "seals" else LOGS_ALONE)
    topic, broker = Topic(cluster), cluster.brokers[0]
    topic.write(100)
    cluster.bucket.pause()
    shutil.copytree(cluster.bucket.dir, tmp_path / "other")
    cluster.bucket.resume()
    if lacks == "a topic":
        topic = Topic(cluster, "newer")
        # Once its creation is archived, the shard learns so with its next assignment.
        time.sleep(2)
        Topic(cluster, "newest").write(1)
    for _ in range(3):
        topic.write(100)
        if lacks == "seals":
            cluster.wait_sealed()
    cluster_id = cluster.status()["cluster"]
    broker.kill()
    spoil_the_catalogs_checkpoint(broker.data_dir, cluster_id)
    swap_the_bucket(cluster.bucket, tmp_path / "other")
    broker.restart()

    with reviving(broker):
        wait_until(lambda: is_led(broker) or "old copy" in str(broker.status()["catalog"]), "a verdict")
        if is_led(broker):
            time.sleep(3)
        swap_the_bucket(cluster.bucket, tmp_path / "other")
        assert holds_within(30, lambda: is_led(broker)), troubles_of(broker)
    assert topic.name in topic.admin().list_topics(timeout=10).topics
    assert topic.read(seconds=30) == topic.acknowledged
