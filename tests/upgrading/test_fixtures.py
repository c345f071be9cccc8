"""Whatever any released version wrote, this build reads, restores and serves."""

import shutil

import pytest

from cluster import Cluster, weir
from fixture import FIXTURES, SETTINGS, topic_of, unpack


@pytest.fixture(params=FIXTURES, ids=lambda fixture: fixture.parent.name)
def unpacked(request, tmp_path):
    with Cluster(tmp_path, settings=SETTINGS | {"seal.interval": "1s"}) as cluster:
        yield cluster, unpack(request.param, cluster)
        print(cluster.logs())


def test_every_cluster_version_has_a_fixture(shared_cluster):
    newest = shared_cluster.status()["cluster_version"]
    assert {it.parent.name for it in FIXTURES} == {f"v{n}" for n in range(1, newest + 1)}


def test_its_data_folders_are_served_and_written_on(unpacked):
    cluster, account = unpacked
    cluster.start()
    topic = topic_of(cluster, account, "all")
    topic.check()
    assert topic.committed("auditors") == account["commit"]

    weir("upgrade", "finish", f"--dir={cluster.dir}")
    topic.write(100)
    cluster.wait_sealed()
    topic.check()
    assert cluster.verify()["records"] == topic.count()


def test_its_bucket_alone_is_verified_and_restored(unpacked):
    cluster, account = unpacked
    assert account["sealed"] != account["all"]
    for broker in range(3):
        shutil.rmtree(cluster.dir / f"broker-{broker}")
    assert cluster.verify()["records"] == sum(map(len, account["sealed"].values()))

    cluster.start("--restore")
    topic = topic_of(cluster, account, "sealed")
    topic.check()
    assert topic.committed("auditors") == account["sealed_commit"]

    weir("resume", f"--dir={cluster.dir}")
    topic.write(100)
    topic.check(dense=False)
