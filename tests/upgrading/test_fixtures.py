"""Whatever any version wrote, this build restores and serves: before version 6, by way of earlier releases."""

import json
import shutil
import signal
import subprocess

import pytest

from cluster import SLOWEST_BUCKET, WEIR, Cluster, wait_until, weir
from fixture import FIXTURES, SETTINGS, topic_of, unpack
from kits import older_clusters
from kits.previous_release import COMMIT, PREVIOUS, VERSION_4, VERSION_4_COMMIT, needs_previous, needs_version_4
from test_versions import digest
from traffic import TextTopic

OLDEST_VERSION = 6
THROUGH_THE_PREVIOUS = f"go through commit {COMMIT[:8]}"


def version_of(fixture):
    return int(fixture.parent.name.removeprefix("v"))


def as_parameter(fixture):
    version = version_of(fixture)
    marks = [needs_version_4] * (version < 4) + [needs_previous] * (version < OLDEST_VERSION)
    return pytest.param(fixture, id=fixture.parent.name, marks=marks)


OLDER = [as_parameter(it) for it in FIXTURES if version_of(it) < OLDEST_VERSION]


@pytest.fixture(params=[as_parameter(it) for it in FIXTURES])
def unpacked(request, tmp_path):
    with Cluster(tmp_path, settings=SETTINGS | {"seal.interval": "1s"}) as cluster:
        if version_of(request.param) < OLDEST_VERSION:
            cluster.binary = VERSION_4 if version_of(request.param) < 4 else PREVIOUS
        yield cluster, unpack(request.param, cluster)
        print(cluster.logs())


def move_to_this_build(cluster):
    if cluster.binary != WEIR:
        older_clusters.go_through_the_previous_release(cluster)
        older_clusters.roll(cluster, WEIR)


def finish(cluster, **options):
    cluster.wait_for_all(lambda seen: all(it["knows_version"] == version_of(FIXTURES[-1]) for it in seen["brokers"]), "the registrations")
    return weir("upgrade", "finish", "--json", f"--dir={cluster.dir}", **options)


def refusal_by_this_build(broker, way=THROUGH_THE_PREVIOUS):
    ran = subprocess.run([WEIR, *broker.command[1:]], capture_output=True, text=True, timeout=120)
    assert ran.returncode == 1 and way in ran.stderr, ran.stderr
    return ran.stderr


def assert_the_bucket_is_refused(cluster, way=THROUGH_THE_PREVIOUS):
    """No broker may be running, and the last must have an empty disk."""
    objects = sorted(cluster.bucket.files("*"))
    restore = ["restore", "--accept-data-loss", f"--config={cluster.dir}/broker-2.toml"]
    for command in restore, [*restore, "--skip-missing", "--era=1", "--sole-writer"], ["verify", f"--dir={cluster.dir}"]:
        assert way in weir(*command, succeeds=False)
    assert sorted(cluster.bucket.files("*")) == objects


def test_every_cluster_version_has_a_fixture(shared_cluster):
    newest = shared_cluster.status()["cluster_version"]
    assert {it.parent.name for it in FIXTURES} == {f"v{n}" for n in range(1, newest + 1)}


def test_a_fixtures_data_folders_are_served_and_written_on(unpacked):
    cluster, account = unpacked
    cluster.start()
    move_to_this_build(cluster)
    topic = topic_of(cluster, account, "all")
    topic.check()
    assert topic.committed("auditors") == account["commit"]

    finish(cluster)
    topic.write(100)
    cluster.wait_sealed()
    topic.check()
    assert cluster.verify()["records"] == topic.count()


def test_a_fixtures_bucket_alone_is_verified_and_restored(unpacked):
    cluster, account = unpacked
    assert account["sealed"] != account["all"]
    for broker in range(3):
        shutil.rmtree(cluster.dir / f"broker-{broker}")
    verified = json.loads(weir("verify", "--json", f"--dir={cluster.dir}", executable=cluster.binary))
    assert verified["records"] == sum(map(len, account["sealed"].values()))

    cluster.start("--restore")
    topic = topic_of(cluster, account, "sealed")
    topic.check()
    assert topic.committed("auditors") == account["sealed_commit"]

    weir("resume", f"--dir={cluster.dir}")
    move_to_this_build(cluster)
    finish(cluster)
    topic.write(100)
    cluster.wait_sealed()
    topic.check(dense=False)
    assert topic.committed("auditors") == account["sealed_commit"]
    assert cluster.verify()["records"] == topic.count()
    weir("restore", "--skip-missing", "--era=1", "--dry-run", f"--config={cluster.dir}/broker-0.toml")


@pytest.mark.parametrize("unpacked", OLDER, indirect=True)
def test_an_older_cluster_is_refused_by_name_and_nothing_is_written(unpacked):
    cluster, _ = unpacked
    way = f"go through commit {(VERSION_4_COMMIT if cluster.binary == VERSION_4 else COMMIT)[:8]}"
    broker = cluster.start().brokers[2]
    broker.kill(signal.SIGTERM)
    before = digest(broker.data_dir)
    assert f"cannot use {broker.data_dir}" in refusal_by_this_build(broker, way)
    assert digest(broker.data_dir) == before

    broker.wipe()
    assert "this cluster's catalog" in refusal_by_this_build(broker, way)

    for other in cluster.brokers[:2]:
        other.kill()
    assert_the_bucket_is_refused(cluster, way)


# --- `weir upgrade finish` of a3d1acb5 takes no snapshot, so its logs and its archive may start from an older version.


@pytest.fixture
def founded_at_version_4(start_cluster):
    """It has reached version 6. Shard 0 has sealed at version 4, and has been idle since. Shard 1 has never sealed."""
    cluster = start_cluster(binary=VERSION_4, shards=2, settings=SETTINGS | {"seal.interval": "1s"})
    topic = TextTopic(cluster, "scans", partitions=1)
    topic.write(100)
    cluster.wait_sealed()
    older_clusters.roll(cluster, PREVIOUS)
    older_clusters.finish(cluster, OLDEST_VERSION)
    return cluster, topic


def refusal_of_a_disk(cluster):
    """The broker then goes on with the previous release."""
    broker = cluster.brokers[2]
    broker.kill(signal.SIGTERM)
    refusal = refusal_by_this_build(broker)
    broker.restart()
    cluster.wait_in_sync()
    return refusal


@needs_previous
@needs_version_4
def test_a_cluster_that_was_founded_at_version_4_is_refused_until_every_step_has_been_taken(founded_at_version_4):
    cluster, topic = founded_at_version_4
    data_dir = cluster.brokers[2].data_dir
    assert f"shard 0's log in {data_dir}" in refusal_of_a_disk(cluster)
    topic.write(1)
    cluster.wait_sealed()
    assert f"shard 1's log in {data_dir}" in refusal_of_a_disk(cluster)
    older_clusters.seal_every_shard(cluster)
    assert f"the catalog's snapshot in {data_dir}" in refusal_of_a_disk(cluster)
    older_clusters.snapshot_the_catalogs_logs(cluster)

    # This build takes the archive's snapshot itself, but finishes no upgrade without one.
    assert not older_clusters.snapshots_in_the_archive(cluster)
    older_clusters.roll(cluster, WEIR)
    for snapshot in wait_until(lambda: older_clusters.snapshots_in_the_archive(cluster), "a snapshot"):
        snapshot.unlink()
    refused = subprocess.run([WEIR, "upgrade", "finish", f"--dir={cluster.dir}"], capture_output=True, text=True)
    if not older_clusters.snapshots_in_the_archive(cluster):
        assert refused.returncode == 1 and "the catalog's snapshot in the bucket" in refused.stderr
    older_clusters.roll(cluster, WEIR)
    wait_until(lambda: older_clusters.snapshots_in_the_archive(cluster), "the next leader's snapshot")
    cluster.bucket.set_faults(**SLOWEST_BUCKET)
    assert json.loads(finish(cluster))["to"] > OLDEST_VERSION
    cluster.bucket.set_faults()
    topic.write(100)
    topic.check()


@needs_previous
@needs_version_4
def test_a_bucket_with_an_idle_shards_old_checkpoint_is_refused_and_the_previous_release_restores_it(founded_at_version_4):
    cluster, topic = founded_at_version_4
    older_clusters.snapshot_the_archive(cluster)
    for broker in cluster.brokers:
        broker.kill()
        broker.wipe()
    assert ".checkpoint" in weir("verify", f"--dir={cluster.dir}", succeeds=False)
    assert_the_bucket_is_refused(cluster)

    cluster.stop()
    cluster.start("--restore")
    weir("resume", f"--dir={cluster.dir}", executable=PREVIOUS)
    move_to_this_build(cluster)
    finish(cluster)
    topic.write(100)
    topic.check(dense=False)
