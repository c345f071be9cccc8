"""A cluster of a commit from while a cluster version was being filled: read, and never mixed with.

b7e932d6 is such a commit of version 2. scripts/test builds it.
"""

import os
import re
import signal
import subprocess
from pathlib import Path

import pytest

from cluster import WEIR, wait_until, weir
from kits.founding_by_hand import answer
from traffic import Topic

COMMIT, LATER = "b7e932d6", os.environ.get("WEIR_LATER_BIN")
pytestmark = pytest.mark.skipif(not LATER, reason=f"it needs a build of {COMMIT}")
PREVIOUS = os.environ.get("WEIR_PREVIOUS_BIN")
SETTINGS = {"log.capacity": "128MiB", "seal.interval": "1s"}


@pytest.fixture
def old_cluster(start_cluster):
    cluster = start_cluster(brokers=6, shards=12, binary=LATER, settings=SETTINGS)
    topic = Topic(cluster, partitions=12)
    topic.write(1200)
    cluster.wait_sealed()
    return cluster, topic


def test_its_bucket_is_read_by_this_version(old_cluster):
    """upgrades.md: whatever was once written to a bucket is read by every later version."""
    cluster, _ = old_cluster
    for binary in (LATER, WEIR):
        verify = subprocess.run([binary, "verify", f"--dir={cluster.dir}"], capture_output=True)
        assert verify.returncode == 0, f"{binary}: {verify.stdout} {verify.stderr}"
    weir("restore", "--dry-run", f"--config={cluster.dir / 'broker-0.toml'}")


def test_it_is_upgraded_all_at_once_and_not_broker_by_broker(old_cluster):
    cluster, topic = old_cluster
    placement = lambda broker: [sorted(shard["replicas"]) for shard in broker.status()["shards"]]
    before, first = placement(cluster.brokers[0]), cluster.brokers[5]

    first.kill(signal.SIGTERM)
    first.command[0] = WEIR
    first.restart()
    assert first.child.wait(60) == 1
    last_words = Path(first.log).read_text().splitlines()[-1]
    assert COMMIT in last_words and "not supported" in last_words
    first.pid = None

    for broker in cluster.brokers[:5]:
        broker.kill()
    for broker in cluster.brokers:
        broker.command[0] = WEIR
        broker.restart()
    cluster.wait_in_sync()
    assert all(placement(broker) == before for broker in cluster.brokers)
    weir("upgrade", "finish", f"--admin={first.admin}")
    topic.write(120)
    cluster.wait_sealed()
    topic.check()
    assert cluster.verify()["problems"] == []


def replace(broker, binary, wipes=False):
    if broker.pid:
        broker.kill(signal.SIGTERM)
    if wipes:
        broker.wipe()
    broker.command[0] = binary
    broker.restart()


def assert_is_refused(broker, words="not supported"):
    wait_until(lambda: broker.child.poll() is not None, "the broker to exit", seconds=30)
    broker.pid = None
    assert words in Path(broker.log).read_text().splitlines()[-1]


def test_a_refused_broker_that_has_registered_does_not_change_how_the_log_is_read(old_cluster):
    cluster, _ = old_cluster
    first, refused = cluster.brokers[0], cluster.brokers[5]
    replace(refused, WEIR, wipes=True)
    assert_is_refused(refused)
    wait_until(lambda: COMMIT not in first.status()["brokers"][5]["version"], "its registration")
    # This build would place them elsewhere.
    subprocess.run([LATER, "add-shards", "--total=24", "--no-wait", f"--admin={first.admin}"], check=True, timeout=60)
    placement = lambda: [sorted(shard["replicas"]) for shard in first.status()["shards"]]
    wait_until(lambda: len(placement()) == 24, "the new shards")
    wait_until(lambda: all(it["leader"] is not None for it in first.status()["shards"]), "their leaders")
    assert cluster.verify()["problems"] == []


@pytest.mark.skipif(not PREVIOUS, reason="it needs a build of the previous version")
def test_a_cluster_that_has_left_its_early_build_is_upgraded_broker_by_broker(start_cluster):
    cluster = start_cluster(binary=LATER, settings=SETTINGS)
    cluster.wait_in_sync()
    for broker in cluster.brokers:
        broker.kill()
    for broker in cluster.brokers:
        broker.command[0] = PREVIOUS
        broker.restart()
    cluster.wait_in_sync()
    replace(cluster.brokers[0], WEIR)
    wait_until(lambda: cluster.brokers[0].child.poll() or answer(f"{cluster.brokers[0].admin}/readyz"), "its start")
    assert cluster.brokers[0].child.poll() is None
    cluster.wait_in_sync()


@pytest.mark.skipif(not PREVIOUS, reason="it needs a build of the previous version")
def test_a_broker_that_comes_back_with_the_previous_build_exits_and_no_other_does(start_cluster):
    cluster = start_cluster(settings=SETTINGS)
    cluster.wait_in_sync()
    replace(cluster.brokers[2], PREVIOUS, wipes=True)
    assert_is_refused(cluster.brokers[2], "start this broker on a newer build")
    replace(cluster.brokers[2], WEIR)
    cluster.wait_in_sync()


def test_a_refused_broker_goes_back_to_its_early_build(start_cluster):
    cluster = start_cluster(binary=LATER, settings=SETTINGS)
    topic, first = Topic(cluster), cluster.brokers[0]
    with topic.writing(per_second=200):
        replace(first, WEIR)
        assert_is_refused(first)
        replace(first, LATER)
        cluster.wait_in_sync()
    topic.check()


def test_an_early_build_that_names_itself_is_refused_too(start_cluster, tmp_path):
    """This build plays the first that did, under that one's commit."""
    (own,) = re.findall(rb"\((\w+)\)", subprocess.check_output([WEIR, "--version"]))
    early = tmp_path / "weir-of-an-early-commit"
    early.write_bytes(Path(WEIR).read_bytes().replace(own, b"0ae04c99".ljust(len(own), b"0")[: len(own)]))
    early.chmod(0o755)
    cluster = start_cluster(binary=str(early), settings=SETTINGS)
    cluster.wait_in_sync()
    replace(cluster.brokers[0], WEIR)
    assert_is_refused(cluster.brokers[0])
    replace(cluster.brokers[0], str(early))
    cluster.wait_in_sync()


def test_an_early_build_that_does_not_know_its_commit_is_refused_too(start_cluster, tmp_path):
    nameless = tmp_path / "weir-without-a-commit"
    nameless.write_bytes(Path(LATER).read_bytes().replace(COMMIT.encode(), b"unknown "))
    nameless.chmod(0o755)
    cluster = start_cluster(binary=str(nameless), settings=SETTINGS)
    cluster.wait_in_sync()
    first = cluster.brokers[0]
    replace(first, WEIR)
    wait_until(lambda: first.child.poll() or answer(f"{first.admin}/readyz"), "its start")
    Topic(cluster).write(10)
    assert first.child.poll(), "it runs beside an early build"
    first.pid = None
