"""A real upgrade, from each of the two commits that docs/upgrades.md names. scripts/test builds them."""

import os
import re
import signal
import subprocess

import pytest

from cluster import ROOT, SMALL_LOG, WEIR, weir
from traffic import TextTopic

OLDEST = os.environ.get("WEIR_OLDEST_BIN")
PREVIOUS = os.environ.get("WEIR_PREVIOUS_BIN")
pytestmark = pytest.mark.skipif(not (OLDEST and PREVIOUS), reason="this checkout lacks the earlier commits")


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


@pytest.mark.parametrize("earlier", [OLDEST, PREVIOUS], ids=["oldest", "previous"])
def test_a_cluster_is_upgraded_under_load_and_restored_from_the_mixed_bucket(start_cluster, earlier):
    cluster = start_cluster(binary=earlier, settings=SMALL_LOG | {"seal.interval": "1s"})
    # The old build could not read these if a new one compressed them too soon.
    topic, first_version = TextTopic(cluster, partitions=12), cluster.status()["cluster_version"]
    topic.write(5000)
    cluster.wait_sealed()

    with topic.writing(per_second=500):
        for broker in cluster.brokers:
            roll(cluster, topic, broker, WEIR)
        roll(cluster, topic, cluster.brokers[0], earlier)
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


@pytest.mark.parametrize("label", ["Oldest supported commit", "Last commit of the previous cluster version"], ids=["oldest", "previous"])
def test_the_fixtures_of_that_commit_have_not_changed(label):
    documented = (ROOT / "docs/upgrades.md").read_text()
    commit = re.search(rf"^{label}: (\w+)$", documented, re.MULTILINE)[1]
    changed = ["git", "diff", "--name-only", "--no-renames", "--diff-filter=MD", commit, "fixtures"]
    assert subprocess.check_output(changed, cwd=ROOT, text=True) == ""
