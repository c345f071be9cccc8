"""Whatever any version wrote, this build restores and serves: before version 4, by way of the previous release."""

import json
import shutil
import signal
import subprocess

import pytest

from cluster import SLOWEST_BUCKET, WEIR, Cluster, wait_until, weir
from fixture import FIXTURES, SETTINGS, topic_of, unpack
from kits.previous_release import COMMIT, PREVIOUS, needs_previous
from test_versions import digest

OLDEST_VERSION = 4


def version_of(fixture):
    return int(fixture.parent.name.removeprefix("v"))


def as_parameter(fixture):
    return pytest.param(fixture, id=fixture.parent.name, marks=needs_previous if version_of(fixture) < OLDEST_VERSION else ())


OLDER = [as_parameter(it) for it in FIXTURES if version_of(it) < OLDEST_VERSION]


@pytest.fixture(params=[as_parameter(it) for it in FIXTURES])
def unpacked(request, tmp_path):
    with Cluster(tmp_path, settings=SETTINGS | {"seal.interval": "1s"}) as cluster:
        if version_of(request.param) < OLDEST_VERSION:
            cluster.binary = PREVIOUS
        yield cluster, unpack(request.param, cluster)
        print(cluster.logs())


def finish_with_the_previous_release(cluster):
    cluster.wait_for_all(lambda seen: all(it["knows_version"] == OLDEST_VERSION for it in seen["brokers"]), "the registrations")
    weir("upgrade", "finish", f"--dir={cluster.dir}", executable=PREVIOUS)
    cluster.wait_for_all(lambda seen: seen["cluster_version"] == OLDEST_VERSION, "version 4")


def change_nothing(cluster):
    """One turn of the loop in docs/upgrades.md."""
    command = [PREVIOUS, "topic", "alter", "scans", "--unset", "0" * 4000, f"--dir={cluster.dir}"]

    def is_done():
        ran = subprocess.run(command, capture_output=True, text=True)
        # That release's command gives up if a broker hangs up, as one that has stalled does.
        assert ran.returncode == 0 or "the broker hung up" in ran.stderr, ran.stderr
        return ran.returncode == 0

    wait_until(is_done, "a change of nothing")


def snapshot_the_logs(cluster):
    """A log of 16 MiB has a snapshot of the catalog after 420 KB at most."""
    for _ in range(110):
        change_nothing(cluster)


def snapshot_the_archive(cluster):
    snapshots = lambda: {it.name for it in cluster.bucket.files("*") if it.parent.name == "snapshots"}
    before = snapshots()
    for _ in range(4500):
        change_nothing(cluster)
        if snapshots() - before:
            return
    wait_until(lambda: snapshots() - before, "a snapshot in the bucket")


def roll_to_this_build(cluster):
    cluster.binary = WEIR
    for broker in cluster.brokers:
        broker.kill(signal.SIGTERM)
        broker.command[0] = WEIR
        broker.restart()
        cluster.wait_in_sync()


def go_through_the_previous_release(cluster):
    finish_with_the_previous_release(cluster)
    snapshot_the_logs(cluster)
    snapshot_the_archive(cluster)
    roll_to_this_build(cluster)


def finish(cluster, **options):
    cluster.wait_for_all(lambda seen: all(it["knows_version"] > OLDEST_VERSION for it in seen["brokers"]), "the registrations")
    return weir("upgrade", "finish", "--json", f"--dir={cluster.dir}", **options)


def refusal_by_this_build(broker):
    ran = subprocess.run([WEIR, *broker.command[1:]], capture_output=True, text=True, timeout=120)
    assert ran.returncode == 1 and f"go through commit {COMMIT[:8]}" in ran.stderr, ran.stderr
    return ran.stderr


def test_every_cluster_version_has_a_fixture(shared_cluster):
    newest = shared_cluster.status()["cluster_version"]
    assert {it.parent.name for it in FIXTURES} == {f"v{n}" for n in range(1, newest + 1)}


def test_a_fixtures_data_folders_are_served_and_written_on(unpacked):
    cluster, account = unpacked
    cluster.start()
    if cluster.binary != WEIR:
        go_through_the_previous_release(cluster)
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
    if cluster.binary != WEIR:
        go_through_the_previous_release(cluster)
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
    broker = cluster.start().brokers[2]
    broker.kill(signal.SIGTERM)
    before = digest(broker.data_dir)
    assert f"cannot use {broker.data_dir}" in refusal_by_this_build(broker)
    assert digest(broker.data_dir) == before

    broker.wipe()
    assert "this cluster's catalog" in refusal_by_this_build(broker)

    for other in cluster.brokers[:2]:
        other.kill()
    objects = sorted(cluster.bucket.files("*"))
    restore = ["restore", "--accept-data-loss", f"--config={cluster.dir}/broker-2.toml"]
    for command in restore, [*restore, "--skip-missing", "--era=1"], ["verify", f"--dir={cluster.dir}"]:
        assert f"go through commit {COMMIT[:8]}" in weir(*command, succeeds=False)
    assert sorted(cluster.bucket.files("*")) == objects


@pytest.mark.parametrize("unpacked", OLDER[-1:], indirect=True)
def test_a_cluster_at_version_4_is_refused_until_its_logs_and_its_archive_have_a_snapshot_of_that(unpacked):
    cluster, account = unpacked
    broker = cluster.start().brokers[2]
    finish_with_the_previous_release(cluster)
    for place, cure in (broker.data_dir, snapshot_the_logs), ("the bucket", lambda _: None):
        broker.kill(signal.SIGTERM)
        assert f"the catalog's snapshot in {place}" in refusal_by_this_build(broker)
        broker.restart()
        cluster.wait_in_sync()
        cure(cluster)

    # Brokers start while the bucket is down, but the way back stays open.
    cluster.bucket.set_faults(down=True)
    roll_to_this_build(cluster)
    cluster.bucket.set_faults()
    assert "the catalog's snapshot in the bucket" in finish(cluster, succeeds=False)
    snapshot_the_archive(cluster)
    cluster.bucket.set_faults(**SLOWEST_BUCKET)
    assert json.loads(finish(cluster))["from"] == OLDEST_VERSION
    cluster.bucket.set_faults()
    topic_of(cluster, account, "all").check()
