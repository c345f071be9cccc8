"""Damaged checkpoints of the catalog are repaired from a peer (P1), whichever build restored the cluster.

Cluster version 3 began a restored log at index 1, so its indexes do not show its incarnation. The fixture
is such a cluster, which has since gone through b988c235. This file makes it, given a build of 6cdd8af5:

    scripts/test python tests/upgrading/test_restored_by_an_earlier_build.py PATH_OF_THAT_BUILD
"""

import json
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import pytest

from cluster import ROOT, Cluster, wait_until, weir
from fixture import FOR_EVER, SETTINGS, unpack
from kits.old_disks import holds_within, kill_at_once, status_of, troubles_of
from kits.previous_release import PREVIOUS
from survivors import replace_disks
from test_fixtures import finish_with_the_previous_release, snapshot_the_archive
from traffic import Topic

FIXTURE = ROOT / "fixtures/v4/restored-by-version-3.tar.xz"
ONLY_IN_CHECKPOINTS = "created-before-the-restore"


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path, settings=SETTINGS) as cluster:
        unpack(FIXTURE, cluster)
        cluster.start().wait_in_sync()
        assert cluster.status()["catalog_incarnation"] > 0
        yield cluster
        print(cluster.logs())


def spoil_the_catalogs_checkpoints(broker):
    name = ONLY_IN_CHECKPOINTS.encode()
    files = [file for file in broker.data_dir.glob("segment-*") if name in file.read_bytes()]
    assert files, "the checkpoint is not on the disk"
    for file in files:
        with open(file, "r+b") as opened:
            opened.write(file.read_bytes().replace(name, name.upper()))


def assert_is_repaired(whole, seconds):
    def is_whole():
        return (status := status_of(whole)) and len(status["catalog"]["in_sync"]) == 3

    assert holds_within(seconds, is_whole), f"one disk has a good copy, and yet: {troubles_of(whole)}"


def test_two_damaged_checkpoints_are_repaired_where_an_earlier_build_revived_and_restored(cluster):
    *damaged, whole = cluster.brokers
    kill_at_once(*cluster.brokers)
    for broker in damaged:
        spoil_the_catalogs_checkpoints(broker)
    for broker in cluster.brokers:
        broker.restart()
    assert_is_repaired(whole, seconds=15)


def test_a_peer_that_has_no_log_does_not_make_a_voter_drop_its_own(cluster):
    damaged, emptied, whole = cluster.brokers
    kill_at_once(*cluster.brokers)
    emptied.wipe()
    for broker in whole, emptied:
        broker.restart()
    # The empty broker learns of the catalog's incarnation, but there is no leader to copy from.
    wait_until(lambda: "the catalog needs broker" in troubles_of(emptied), "it to hear the whole copy")
    whole.kill()
    spoil_the_catalogs_checkpoints(damaged)
    damaged.restart()
    time.sleep(7)
    whole.restart()
    assert_is_repaired(whole, seconds=40)


def make(folder, third):
    with Cluster(folder, shards=1, settings=SETTINGS | {"seal.interval": "1s"}, binary=third) as cluster:
        *lost, survivor = brokers = cluster.start().brokers
        for name in "scans", ONLY_IN_CHECKPOINTS:
            Topic(cluster, name, config=FOR_EVER).write(10)
        cluster.wait_sealed()
        replace_disks(*lost)
        wait_until(lambda: "the catalog lost its majority" in troubles_of(survivor), "the advice")
        weir("revive", "--catalog", "--accept-data-loss", f"--admin={survivor.admin}", executable=third)
        cluster.stop()
        for broker in brokers:
            broker.wipe()
        cluster.start("--restore")
        weir("resume", f"--dir={folder}", executable=third)
        cluster.wait_in_sync()
        cluster.stop()

        cluster.binary = PREVIOUS
        finish_with_the_previous_release(cluster.start())
        snapshot_the_archive(cluster)
        cluster.stop()
    (folder / "account.json").write_text(json.dumps({}))
    with tarfile.open(FIXTURE, "w:xz") as archive:
        for name in ("account.json", "bucket", "broker-0", "broker-1", "broker-2"):
            archive.add(folder / name, name)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary:
        make(Path(temporary), sys.argv[1])
