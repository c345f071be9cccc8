"""Real upgrades, from the commits that docs/upgrades.md names."""

import json
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import pytest

from cluster import ROOT, SMALL_LOG, WEIR, Cluster, wait_until, weir
from fixture import FOR_EVER, SETTINGS, unpack
from kits import older_clusters
from kits.old_disks import QUICK_SEALS, holds_within, kill_at_once, status_of, troubles_of
from kits.previous_release import PREVIOUS, VERSION_4, VERSION_7_COMMIT, each_supported_release, needs_previous, needs_version_4, needs_version_7
from survivors import follow_the_advice, replace_disks
from traffic import TextTopic, Topic


def roll(cluster, topic, broker, binary):
    broker.kill(signal.SIGTERM)
    broker.command[0] = binary
    broker.restart()
    weir("status", "--wait", "--check", f"--admin={broker.admin}")
    build = subprocess.check_output([binary, "--version"], text=True).removeprefix("weir ").strip()
    cluster.wait_for_all(lambda seen: seen["brokers"][broker.id]["version"] == build, build)

    # Each mixture of builds takes records and commits, and seals.
    objects = cluster.bucket.stats()["puts"]
    topic.wait_for_progress()
    topic.commit("auditors", len(topic.acknowledged[0]))
    cluster.wait_for_all(lambda _: cluster.bucket.stats()["puts"] > objects + 10, "more seals")


@each_supported_release
def test_a_cluster_is_upgraded_under_load_and_restored_from_the_mixed_bucket(start_cluster, release):
    cluster = start_cluster(binary=release, settings=SMALL_LOG | {"seal.interval": "1s"})
    topic, first_version = TextTopic(cluster, partitions=12), cluster.status()["cluster_version"]
    topic.write(5000)
    cluster.wait_sealed()

    with topic.writing(per_second=500):
        for broker in cluster.brokers:
            roll(cluster, topic, broker, WEIR)
        roll(cluster, topic, cluster.brokers[0], release)
        # The old build can also make sense of what only new ones can give it.
        cluster.brokers[0].kill()
        cluster.brokers[0].wipe()
        cluster.brokers[0].restart()
        cluster.wait_in_sync()
        roll(cluster, topic, cluster.brokers[0], WEIR)
        assert cluster.status()["cluster_version"] == first_version

        weir("upgrade", "finish", f"--admin={cluster.brokers[1].admin}")
        newest = cluster.status()["brokers"][0]["knows_version"]
        assert newest > first_version
        cluster.wait_for_all(lambda seen: seen["cluster_version"] == newest, "the new version")
        topic.wait_for_progress()
    topic.check()
    committed = topic.committed("auditors")
    topic.write(1000)
    cluster.wait_sealed()
    assert cluster.verify()["records"] == topic.count()

    brokers = cluster.brokers
    cluster.stop()
    for broker in brokers:
        broker.wipe()
    cluster.binary = WEIR
    cluster.start("--restore")
    topic.check()
    assert topic.committed("auditors") == committed > 0


def replace(broker, binary):
    if broker.pid:
        broker.kill(signal.SIGTERM)
    broker.command[0] = binary
    broker.restart()


def last_words(broker):
    assert broker.child.wait(60) == 1
    broker.pid = None
    return Path(broker.log).read_text().splitlines()[-1]


@each_supported_release
def test_a_broker_that_comes_back_with_the_previous_build_exits_and_no_other_does(start_cluster, release):
    cluster = start_cluster(binary=release, settings=SMALL_LOG)
    for broker in cluster.brokers:
        replace(broker, WEIR)
        cluster.wait_in_sync()
    cluster.wait_for_all(lambda seen: all(it["knows_version"] > seen["cluster_version"] for it in seen["brokers"]), "the new builds")
    weir("upgrade", "finish", f"--dir={cluster.dir}")
    broker = cluster.brokers[2]
    broker.kill(signal.SIGTERM)
    broker.wipe()
    replace(broker, release)
    assert "start this broker on a newer build" in last_words(broker)
    replace(broker, WEIR)
    cluster.wait_in_sync()


@each_supported_release
def test_the_previous_release_refuses_the_bucket_of_a_finished_upgrade_and_changes_nothing(start_cluster, release):
    """The bucket still has a history that it can read, and that lacks the latest records."""
    cluster = start_cluster(binary=release, brokers=1, shards=1, settings=QUICK_SEALS)
    topic, (broker,) = Topic(cluster, partitions=1), cluster.brokers
    topic.write(10)
    cluster.wait_sealed()
    older_clusters.roll(cluster, WEIR)
    older_clusters.finish(cluster)
    topic.write(10)
    wait_until(lambda: cluster.verify()["records"] == 20, "the seal")
    broker.kill()
    broker.wipe()

    objects, restore = set(cluster.bucket.dir.rglob("*")), ["restore", "--accept-data-loss", "--brokers=1"]
    of_a_copy = ["--skip-missing", "--era=1", *["--sole-writer"] * (release != PREVIOUS)]
    for command in ["verify"], [*restore, "--original"], [*restore, *of_a_copy]:
        old = subprocess.run([release, *command, f"--config={cluster.dir}/broker-0.toml"], capture_output=True, text=True)
        assert old.returncode != 0 and "use a newer one" in old.stdout + old.stderr, old
    assert set(cluster.bucket.dir.rglob("*")) == objects, "the previous release has changed the bucket"


@needs_version_7
def test_the_fixtures_of_the_previous_release_have_not_changed():
    changed = ["git", "diff", "--name-only", "--no-renames", "--diff-filter=MD", VERSION_7_COMMIT, "fixtures"]
    assert subprocess.check_output(changed, cwd=ROOT, text=True) == ""


# --- Damaged checkpoints of the catalog are repaired from a peer (P1), whichever build restored the cluster.
#
# Cluster version 3 began a restored log at index 1, so its indexes do not show its incarnation. The fixture
# is such a cluster, which has since gone through b988c235. This file makes it, given a build of 6cdd8af5:
#
#     scripts/test python tests/upgrading/test_oldest.py PATH_OF_THAT_BUILD

FIXTURE = ROOT / "fixtures/v4/restored-by-version-3.tar.xz"
ONLY_IN_CHECKPOINTS = "created-before-the-restore"


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path, settings=SETTINGS | {"seal.interval": "1s"}, binary=PREVIOUS) as cluster:
        unpack(FIXTURE, cluster)
        cluster.start().wait_in_sync()
        older_clusters.go_through_the_previous_release(cluster)
        older_clusters.roll(cluster, WEIR)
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


@needs_previous
def test_two_damaged_checkpoints_are_repaired_where_an_earlier_build_revived_and_restored(cluster):
    *damaged, whole = cluster.brokers
    kill_at_once(*cluster.brokers)
    for broker in damaged:
        spoil_the_catalogs_checkpoints(broker)
    for broker in cluster.brokers:
        broker.restart()
    assert_is_repaired(whole, seconds=15)


@needs_previous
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

        cluster.binary = VERSION_4
        older_clusters.finish(cluster.start(), 4)
        older_clusters.snapshot_the_archive(cluster, VERSION_4)
        cluster.stop()
    (folder / "account.json").write_text(json.dumps({}))
    with tarfile.open(FIXTURE, "w:xz") as archive:
        for name in ("account.json", "bucket", "broker-0", "broker-1", "broker-2"):
            archive.add(folder / name, name)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary:
        make(Path(temporary), sys.argv[1])


# --- A restore from a copy of the bucket uses no offset again (P3), whichever version the copy is of.


@needs_previous
def test_a_copy_of_the_previous_version_that_is_older_than_a_revival_uses_no_offset_again(start_cluster, tmp_path):
    cluster = start_cluster(binary=PREVIOUS, shards=1, settings=QUICK_SEALS)
    topic = Topic(cluster, partitions=1)
    topic.write(10)
    cluster.wait_sealed()
    sealed = dict(topic.acknowledged[0])
    cluster.bucket.kill()
    shutil.copytree(cluster.bucket.dir, tmp_path / "copy")
    cluster.bucket.restart()
    for broker in cluster.brokers:
        broker.kill()
        broker.command[0] = WEIR
    cluster.brokers[2].restart()
    wait_until(lambda: status_of(cluster.brokers[2]), "the survivor to start")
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
    weir("restore", "--accept-data-loss", "--skip-missing", "--era=1", "--sole-writer", f"--config={cluster.dir}/broker-0.toml")
    # The restore leaves the bucket at its version, so the previous release can still read it.
    weir("verify", f"--config={cluster.dir}/broker-1.toml", executable=PREVIOUS)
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


@needs_previous
@needs_version_4
def test_offsets_rise_through_restores_of_a_bucket_that_version_4_restored_by_the_clock(start_cluster):
    cluster = start_cluster(binary=VERSION_4, brokers=1, shards=1, settings=SETTINGS | {"seal.interval": "1s"})
    topic, (broker,) = Topic(cluster, "scans", partitions=1), cluster.brokers
    topic.write(1)
    for binary, flags in (VERSION_4, ["--skip-missing"]), (WEIR, ["--original"]), (WEIR, ["--era=1", "--sole-writer"]):
        verify = ["verify", "--json", f"--dir={cluster.dir}"]
        wait_until(lambda: json.loads(weir(*verify, executable=binary))["records"] == topic.count(), "the seal")
        broker.kill()
        broker.wipe()
        command = [binary, "restore", "--accept-data-loss", "--brokers=1", f"--config={cluster.dir}/broker-0.toml"]
        subprocess.run([*command, *flags], check=True)
        broker.command[0] = binary
        broker.restart()
        cluster.wait_in_sync()
        weir("resume", f"--admin={broker.admin}", executable=binary)
        topic.write(1)
        if binary == VERSION_4:
            older_clusters.roll(cluster, PREVIOUS)
            older_clusters.go_through_the_previous_release(cluster)
    offsets = topic.read()[0]
    assert offsets == topic.acknowledged[0] and list(offsets.values()) == [0, 1, 2, 3]
    assert max(offsets) == 2**52 + 2**48
