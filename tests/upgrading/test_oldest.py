"""A real upgrade, from the oldest supported commit that docs/upgrades.md names."""

import re
import signal
import subprocess
from pathlib import Path

import pytest

from cluster import ROOT, SMALL_LOG, WEIR, weir
from kits.previous_release import COMMIT, PREVIOUS, needs_previous
from traffic import TextTopic

pytestmark = needs_previous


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


def test_a_cluster_is_upgraded_under_load_and_restored_from_the_mixed_bucket(start_cluster):
    cluster = start_cluster(binary=PREVIOUS, settings=SMALL_LOG | {"seal.interval": "1s"})
    topic, first_version = TextTopic(cluster, partitions=12), cluster.status()["cluster_version"]
    topic.write(5000)
    cluster.wait_sealed()

    with topic.writing(per_second=500):
        for broker in cluster.brokers:
            roll(cluster, topic, broker, WEIR)
        roll(cluster, topic, cluster.brokers[0], PREVIOUS)
        # The old build can also make sense of what only new ones can give it.
        cluster.brokers[0].kill()
        cluster.brokers[0].wipe()
        cluster.brokers[0].restart()
        cluster.wait_in_sync()
        roll(cluster, topic, cluster.brokers[0], WEIR)
        assert cluster.status()["cluster_version"] == first_version

        weir("upgrade", "finish", f"--admin={cluster.brokers[1].admin}")
        newest = cluster.status()["brokers"][0]["knows_version"]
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


def test_a_broker_that_comes_back_with_the_previous_build_exits_and_no_other_does(start_cluster):
    cluster = start_cluster(binary=PREVIOUS, settings=SMALL_LOG)
    for broker in cluster.brokers:
        replace(broker, WEIR)
        cluster.wait_in_sync()
    cluster.wait_for_all(lambda seen: all(it["knows_version"] > 4 for it in seen["brokers"]), "the new builds")
    weir("upgrade", "finish", f"--dir={cluster.dir}")
    broker = cluster.brokers[2]
    broker.kill(signal.SIGTERM)
    broker.wipe()
    replace(broker, PREVIOUS)
    assert "start this broker on a newer build" in last_words(broker)
    replace(broker, WEIR)
    cluster.wait_in_sync()


@pytest.mark.parametrize("name", ["0ae04c99", "unknown "], ids=["named", "nameless"])
def test_a_cluster_of_an_early_build_is_refused_and_its_broker_can_go_back(start_cluster, tmp_path, name):
    """The previous release plays the early build, under that one's name."""
    (own,) = re.findall(rb"\((\w+)\)", subprocess.check_output([PREVIOUS, "--version"]))
    early = tmp_path / "weir-of-an-early-commit"
    early.write_bytes(Path(PREVIOUS).read_bytes().replace(own, name.encode().ljust(len(own), b"0")[: len(own)]))
    early.chmod(0o755)
    cluster = start_cluster(binary=str(early), settings=SMALL_LOG)
    topic, first = TextTopic(cluster), cluster.brokers[0]
    cluster.wait_in_sync()
    with topic.writing(per_second=200):
        replace(first, WEIR)
        said = last_words(first)
        assert name[:7] in said and "not supported" in said and COMMIT[:8] in said
        replace(first, str(early))
        cluster.wait_in_sync()
    topic.check()


def test_the_fixtures_of_the_previous_release_have_not_changed():
    changed = ["git", "diff", "--name-only", "--no-renames", "--diff-filter=MD", COMMIT, "fixtures"]
    assert subprocess.check_output(changed, cwd=ROOT, text=True) == ""
